# The first surge of a process

The rate decision is a surprise, so its surge is always a process's first. With d7052dd, three surges on the same disturbed processes refused 45%, 12% and 14%.

Figures are for half the surge (750,000/s, 300 sessions, one partition, 2,500 subscribers) on 16 CPUs, unchecked. The machine's other CPUs and its disk were busy
with builds and tests, so counts and CPU times are reliable, and latencies are not.

## What the logs showed

`-Xlog:jit+compilation=debug,class+load,safepoint` puts each discarded method beside the class that was loaded just before it.

| Finding | Evidence |
|---|---|
| **The first scrape discarded the whole order path, in every node.** `AbstractHistogram.add` loads `ConcurrentHistogram`, which overrides methods that the compiler had inlined into everything that records a latency | 11 to 14 optimized methods per replica, in the millisecond of that load. That second had 157,000, 191,000 and 208,000 busy replies in three runs |
| The generator did the same to itself when it first added up its statistics | `EventLoop.finishIteration` was discarded 1 s after the first order |
| **The warm-up did a tenth of its work.** Its six rounds had a second each, most of it spent on restarts and refusals | 16,000 to 48,000 reports for a planned 300,000 requests. So books stayed too small for the prefetchers, and no segment filled |
| It never took a snapshot | Its interval was `Integer.MAX_VALUE` |
| A lambda that has never run is a trap in its method, whatever the trap limits | `LogMaintainer.poll` at the first full segment, `Snapshotter.poll` at the first snapshot |

The wrong guess was that missing branches mattered most. With the trap limits at 0 they only cost a compilation. What hurt was discarded code, and a recording of
`jdk.Deoptimization` events had missed it, since an invalidated dependency is no trap. An operator's first look at the console during a surge would have had the same effect.

## Changes

| Change | Its own gain |
|---|---|
| Initialize every class of the node's packages and of HdrHistogram before anything is compiled, and format each monitoring page once | Discarded methods per replica: 14-19 to 0-2; per gateway: 6-14 to 0. Busy replies in the second of the scrape: 2,000 (one run) |
| Run until 500,000 reports and a round with idle compilers, for at most 12 s. Add pauses of any node, gateway restarts with replays, sweeps, snapshots, a publisher, and the real disk wrappers | 130,000 to 210,000 reports while 12 nodes start on 16 CPUs, and 0.7 to 1.2 million with 4. Optimizing compilations in a replica's first surge: 125-213 to 81-93 |
| The same ending for publishers and relays, with lasting subscribers and deeper books | Optimizing compilations in a publisher's first surge: 109-135 to 80-82; in a relay's, unchanged at about 40 |
| `-XX:-UseTypeSpeculation`. The trap limits do not cover speculation, such as that a buffer never wraps an array | The generator's report path is no longer discarded during a run (one run). A publisher's cost is unchanged: 565 and 536 ns per message, against 558 and 547 beside them |
| `-XDstringConcat=inline`, so that a rare log message generates no classes on an event loop | Not measured alone |

The first two went in together; each gain is attributed by the method names in the logs. `benchmarks/first-surge 750000 10`, one run each:

| | Start, s | Compilers' CPU, s: start | First surge | Second | Third | Busy, %: first, second, third |
|---|---|---|---|---|---|---|
| fbc91875 | 18 | 163 | 8.7 | 2.4 | 1.0 | 0.97, 0.62, 1.97 |
| **All changes** | 20 | 178 | 2.6 | 2.3 | 0.8 | 0.03, 2.5, 2.5 |
| The same with `CICompilerCount=3` | 19 | 140 | 4.2 | 2.4 | 1.3 | 0.58, 0.57, 1.86 |

The busy replies of later surges came in single seconds, in both versions. The shared disk is the likely cause; it was not confirmed.

**The cost** is that a restarted replica or gateway on a host that polls is missing for up to 15 s instead of 7. A cluster on one machine starts only 2 s later, because its FIX gateways
already took 12 s. Hosts that do not poll keep the brief warm-up.

## Not kept

- **Fewer compiler threads.** The start is limited by the compilers' 13 to 15 s of CPU per node, so they only move work into the first surge.
- **Compiler directives** that keep the private cluster's other kinds of node out of the optimizing compiler. Its CPU time fell from 12.8 to 10.6 s in a replica, and from 12.2 to 7.9 s in a gateway.
  That did not justify a file for each kind, which would silently slow any class that later moves between packages.
- **One private cluster for all kinds.** A publisher's matcher has other listeners than a replica's, so each would be optimized for the other's. The publisher therefore stops after the rounds with faults.

## What remains

Most remaining compilations are of monitoring, the configuration poll and its cipher, which run a few times a second and reach their thresholds minutes after any warm-up. No acknowledgement waits for them.
A relay still discards `BinaryFeedServer`'s frame handler once, at the first ping of a reader that has paused. The warm-up holds no auction: its classes are initialized and its branches are kept, but the first uncross runs in the interpreter. `benchmarks/first-surge` measures the compilers' work.

## Testing it without a stopwatch

`WarmUpIT` first bounded the JIT's events in a real surge: no class loads, at most 6 discarded methods and 100 first compilations per node. The warm-up ends after 12 s, so a slow host does less of it.
In one CI run a gateway had delivered 20,730 reports of the planned 500,000, and then compiled 109 methods for the first time. The test had measured the host.

| Option | Result |
|---|---|
| A higher bound | Not tried: any bound fails on a slow enough host |
| In simulated time, no method is entered for the first time in a surge (`-Xcomp`) | 26 methods were, nearly all of timers and heartbeats. Any change of a timer would have moved that list |
| **In simulated time, each method that a surge of 100,000 requests calls 2,000 times was compiled by the warm-up's traffic** | None is missing. With `-Xbatch` the JIT's counters decide alone, so the result is the same on every host. It fails if the warm-up sends no replaces |

That is `WarmUpCoverageTest`. `WarmUpIT` keeps what does not depend on speed: the surge and the first scrape load no class of the order path, which was the cause of the discarded methods.
Neither test shows that a given host finishes its warm-up in time.

## The compilers' work in the peak

The compilers still took 0.4 cores in a surge's peak, 0.02 per process. The guess was discarded code, but the logs of two half surges had one discarded method in all nodes together.
The rest was the promotion of methods that run once per iteration, entry or sync: 33 to 40 in a gateway and 83 to 111 in a replica, which already ran as compiled code. Most reach their threshold in the first seconds at the normal rate.
These did stop a loop:

| Cause | Measured | Change |
|---|---|---|
| The first scrape linked a gateway's ranking of members and symbols | One task of about 10 ms in every gateway at once | The warm-up scrapes its nodes four times a second |
| The `ICBufferFull` safepoint | Once in 6 of 11 nodes, for 0.2 to 3.1 ms | `InlineCacheBufferSize=512k`, which later updates of JDK 17 have |
| Lambdas of the output log's eviction and of its cache's growth, which only a long surge reaches | Three discarded methods in each replica, as the peak began | They are a class and two fields. The next run discarded none, and had no such safepoint |

Any new lambda on a loop can bring the last cause back, and no test finds it. Java 17 has no public way to link a call site without running it. `OrderIdIndexer` and `SegmentCompressor` still link theirs on the loop, once.

With 13 nodes starting on 16 CPUs, a replica's or gateway's warm-up delivers only 17,000 to 79,000 reports before its timeout. Files in memory gave 1.5 times as many as a disk, so the limit is mostly CPU time, not syncs.

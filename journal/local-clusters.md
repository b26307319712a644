# Running and breaking a cluster on one machine

All timings here come from a 32-core machine that other builds kept at a load average of 55 to 95. They show direction
only; CPU times are steadier than wall times.

## Which processes are alive

Scripts kill nodes by the pid that `status` prints, and delete or restore data directories, so a pid file can be stale, copied,
or name an unrelated process.

- A pid plus the process's start time was rejected: Java counts a zombie as alive, and a container without an init process keeps them.
- Chosen: a POSIX lock on the pid file, which dies with the process. With a single lock, a `status` that probes it could make
  a concurrent start fail, and could read the old pid just after a new owner locked the file. So there are two byte ranges: one
  excludes owners, and the other, taken after the pid is written, is the only one that readers probe.
- The data directory has a lock of its own, because two cluster directories can point at one data root.

## Cutting links without privileges

A separate listen port per node, with one proxy in front of it, cannot tell who is connecting, so it cannot cut a node's
outgoing connections. Instead each node gets its own copy of the cluster file, in which every peer's port is a proxy port
for that pair. The nodes needed no change.

## Start-up cost

Every restart in a campaign pays for a JVM start, and scripts poll `status`.

| Change, each alone | User CPU of `wex cluster status`, three runs | Kept |
|---|---|---|
| None | 1.26-1.60 s | |
| Dynamic class-data archive | 0.94-1.28 s | No. JDK 17 skips picocli's classes, whose bytecode version is too old |
| Static class-data archive | 0.88-1.18 s | No. 17 MB, tied to one JVM build and class path |
| Modeling only the subcommand that runs | 1.05-1.18 s, against 1.28-1.44 s alternately | Yes |

## The demo on two cores

Eleven nodes and the load generator at 10,000 messages/s, one run each:

| Compilers | User CPU | Median latency | Longest acknowledgement gap |
|---|---|---|---|
| Default (C1 and C2) | 103 s | 531 ms | 2,161 ms |
| C1 only | 61 s | 15 ms | 270 ms |

Twelve JVMs each compile the same code, and a 20-second run ends before that pays off. `demo` and `chaos` use C1 only
below eight cores. `wex cluster start` does not, because its nodes may run all day.

## A wrong guess

One 32-core demo, at a load average of 84, violated the feeds' one-second catch-up, with the load generator 2 s behind
its schedule. The demo had just been switched to a large, untouched parallel heap for an in-process check, so collection
pauses were the suspect. A run with safepoint logging fell 1.3 s behind with no pause above 90 ms during the load, which points to lack of CPU
instead. The check stays strict, so the demo can fail on an oversubscribed machine. It now runs as its own process anyway,
since it needs a different collector from the load generator.

## Feed catch-up under faults

A subscriber that resumes reading while its only relay is dead cannot be current within a second. The campaign therefore uses
slow but not stalling subscribers, ends its faults before the peak ends, and judges catch-up only if the cluster was ready
by then. It says so when it was not. Every other promise is always judged.

## Commands on large inputs

Each command was timed on four CPUs that a test suite kept busy, so only large differences mean anything. Single runs unless a
range is given.

| Command | Small input | Large input |
|---|---|---|
| `cluster plan`; `cluster status` with all nodes down | 3 hosts: 1.2 s; 0.9 s | 1,003 nodes: 2.2 s; 2.1 s |
| `order enter`, `book`, `admin status` | | 4,000 symbols and 2,400 sessions: 0.9-1.4 s |
| `admin add-member`; `admin set-collar --market` | | The same: 3.8 s; 3.0 s |
| `admin close`; `admin next-day`; `history export`; `check` | | 4.5 million requests: 4.1 s; 5.8 s; 5.5 s; 14 s |
| `journal dump` | | 2.1 million inputs: 3.9 s |

Three were changed, each timed alternately three times. The first two gave the same output as before.

| Command | Cause | Before | After |
|---|---|---|---|
| `order reports`, 2.15 million | One write per line | 12.6-16.0 s | 6.7-7.6 s |
| | No optimizing compiler | | 4.0-5.1 s |
| `workload from-itch`, 9.7 million rows | Commons CSV's printer, replaced by the exports' writer | 18.9-22.1 s | 6.0-10.3 s |
| `journal verify`, six replicas | One replica at a time | 2.8-4.4 s | 1.8, 2.1 and 5.4 s |

The exercise also found that `order reports --follow | head` never ended, and that an error about 300 replicas was one line of 10 kB.
`journal dump --from` still reads from the journal's start, because it verifies the chain of checksums.

# Who gets a CPU in the surge

In the surge on 32 cores, fbc91875 kept 28 busy, and its six journal writers together waited 1.7 cores' worth for a CPU while running for 0.44. An acknowledgement waits for two of them.

## Priorities without privileges

| Option | Why not |
|---|---|
| A real-time policy or a negative nice value | Needs a privilege |
| Nice 19 or `SCHED_IDLE` for background threads | They hold locks that an event loop needs, which [caused pauses of up to 175 ms](order-path-latency.md#priority-inversion). Each detached node also has its own autogroup, and the scheduler compares the groups |
| **A short time slice**, through `sched_setattr` | Chosen. From Linux 6.12 it gives a waking thread the earliest deadline, also between groups, and changes nobody's share |

Half the surge on 16 CPUs, on a host whose other CPUs and disk were busy. A script switched the variant every second within one run, so that all shared its noise. Each figure is the median of 8 or 9 seconds,
in ms that the three journal writers together spent in a run queue per second.

| Variant | Run 1 | Run 2, with 3% withheld | Run 3 |
|---|---|---|---|
| Pinned loops, as before | 127 | 105 | 95 |
| **And slices of 100 µs for loops, journal writers and the VM thread** | **34** | **57** | **38** |
| That, and `SCHED_BATCH` for all other threads | 47 | | |
| Short slices, nothing pinned | 70, with `SCHED_BATCH` | 101 | |
| Short slices, only loops and writers unpinned | | 33, but the loops wait 284 instead of 217 | |
| Short slices, publishers and relays unpinned | | | 29 |
| Short slices, three writers on two CPUs of their own, one with the disk's interrupts | | | 171 |

The p50 and the busy replies did not differ beyond the noise in any of them. The full surge showed no difference between pinning and not pinning either (below). Pinning stays, since it has the shortest waits.
A thread that is not pinned can flee from `NoisyHost`, but not from a hypervisor, of which its kernel knows nothing.

As the user `nobody`, with each node under `taskset` on four CPUs, every loop got its CPU and the short slices, without a warning.

## The number of gateways

The full surge on a quiet host with e44026ca, whose loops all poll: 15 s, unchecked, two runs each.

| Gateways | Busy cores | Busy replies, % | p50, ms | Backups' sync p50, ms |
|---|---|---|---|---|
| 8, as before | 28 | 5.9, 2.5 | 7.3, 5.8 | 1.3-1.5 |
| 8, not pinned | 27.6 | 8.0, 3.2 | 7.6, 4.5 | 1.0-1.6 |
| 6, of which one was saturated by its sessions | 24.5 | 6.4, 8.8 | 7.9, 5.0 | 1.0-1.3 |
| 5 | 22 | 1.7, 1.0 | 6.6, 5.1 | 0.9-1.0 |

Each gateway brings a thread of the generator. Five became the default, which was wrong. Once the replicas were faster, five gateways and five sending threads were 98% busy,
with iterations of 2 to 3 ms at p99 and a p50 of 4.7 to 7.7 ms. The sessions need about 750,000 socket calls a second on each side, which is 5.5 cores without any slack. So the default is 8 again, and the surge needs more than the 20 cores that were intended.

## Polling

Replicas that poll for 20 µs instead of 500 (`WEX_REPLICA_JAVA_OPTS=-Dwex.spin.us=20`), at half the surge, one run each:

| Gateways | Three replicas' cores, 500 / 20 µs | p50, ms | p99, ms |
|---|---|---|---|
| 2 | 3.0 / 2.35 | 2.7 / 2.1 | 14.9 / 6.2 |
| 3, on a later commit | 3.0 / 2.6 | 1.5 / 1.8 | 4.2 / 17.9 |

With more gateways a replica is rarely idle for 20 µs, so the full surge would save about one core. The latencies contradict each other, and the default stays.
A dedicated CPU for each journal writer was not measured in the full surge, where they still wait 0.6 cores' worth.

## JVM options

Seven publishers followed one partition at 750,000/s at the same time, each with other options. A publisher runs the replicas' matcher and does not poll, so its CPU time is its cost. In ns per message:

| Options | Three runs | Decision |
|---|---|---|
| The defaults, in two publishers | 580, 604, 607 and 609, 610, 615 | |
| The JVM's own trap limits | 550, 559, 569 | Not used: 7% does not pay for discarded code at the first refusal or failover |
| `InlineSmallCode=10000`, `FreqInlineSize=600` | 586, 604, 624 | No gain |
| Agrona without bounds checks | 536, 562, 570 | Not used: the parsers of network input rely on them |
| JDK 25 | 577, 589, 608 | No difference |
| `malloc` without huge pages | 642, 658, 672 | Huge pages stay: they save 8% |

Two replicas had no garbage collection in a run of 55 s, so the collector does not matter. The only safepoints were one or two `ICBufferFull` per process, mostly of 0.2 to 0.5 ms and once of 1.4.
Before the [new warm-up](warm-up.md) and the VM thread's short slice, two had taken 28 and 31 ms. That buffer is [now larger](warm-up.md#the-compilers-work-in-the-peak).

## Publishers, relays and monitoring

Profiles at half the surge found no large item to remove.

| Thread | Cores | Shares of its Java samples |
|---|---|---|
| Publisher | 0.4-0.6 | Matching and ITCH 67%, of which prefetching 14 and unpacking 13; reading changed books 20%; differences for relays 12% |
| Relay | 0.2-0.3, of which 30-40% in the kernel | Applying differences 53%; subscribers' rounds 35% |
| HTTP, events and administration | Under 0.01 for each kind of node | |
| An idle FIX gateway | 0.02 | Its pause detection wakes it every millisecond |

A `feed_interval_ms` of 20 instead of 10 would save up to half of the book handling, an estimated 0.5 cores in the full surge, and add up to 10 ms of staleness. It stays at 10.

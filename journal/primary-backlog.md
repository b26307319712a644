# How much a primary matches per iteration

**Problem.** With two slices per iteration, the full surge got 2.1 and 3.8% busy replies on a quiet host, and 6.3% with 3% of the CPU time withheld. The targets are 0.01 and 0.5%. Eight slices, and four on backups, gave 0.27, 0.25 and 1.7%,
but fail the simulated start of an overload in `OverloadDelayTest`.

**Decision.** A primary applies slices up to a quarter of its backlog, at least 8 KiB and at most 32. A backup applied one, and [now does the same](burst-drain.md). That lowered the refusals in each of four runs, by 16 to 64%. **Both targets are still missed by far.**

## Method

Temporary code switched the variant in all nodes every second, and counted each refusal by its cause. Runs were `benchmarks/surge-costs 1500000 28` on 32 cores with 8 gateways, unchecked. Each figure is the percentage of requests refused in
3 to 5 seconds of one run's peak. Single seconds of one variant range from 0 to 20% on a quiet host, so only large differences mean anything. A variant also inherits its predecessor's backlog and window.
The hypervisor withheld much time in most runs; "steal" is in cores. The commit that has the chosen rule was not measured itself, only the same rule in the temporary code.

| Slices on primary, backup | Steal 2.5 | Steal 0.8 | 3% withheld, steal 0.1 | 3% withheld, steal 1.9 |
|---|---|---|---|---|
| 2, 1 | 14.0 | 7.5 | 8.1 | 22.2 |
| 2, 4 | 19.7 | 5.8 | 10.4 | 18.1 |
| 4, 4 | 15.8 | 2.8 | 5.1 | 11.8 |
| 8, 4 | 7.3 | 2.9 | 4.5 | 7.3 |
| 8, 4, and the window never decreases | 4.1 | 0.9 | 5.0 | 11.7 |
| 8, 4, and orders wait 5 ms behind a full window, not 1 | 3.0 | 0.2 | 4.1 | 13.8 |

In the next series, every replica had a matcher thread on the shared CPUs, which only the last two variants used. A fourth run, with 14 cores of steal, refused 65 to 72% in every variant.

| Primary | Steal 3.5 | 3% withheld, steal 4.2 | 3% withheld, steal 5.3 |
|---|---|---|---|
| 2 slices | 22.6 | 28.2 | 36.9 |
| 12,000 bytes | 23.0 | 28.6 | 34.8 |
| 32,000 bytes | 15.9 | 27.0 | 29.7 |
| The matcher thread | 28.3 | 39.4 | 42.8 |
| The matcher thread, from a backlog of 16 KiB | 33.3 | 36.5 | 42.4 |

| Primary | Steal 2.5 | Steal 0.3 | 3% withheld, steal 2.2 | 3% withheld, steal 0.8 |
|---|---|---|---|---|
| 2 slices | 15.9 | 4.2 | 23.2 | 12.4 |
| **A quarter of the backlog, 8 to 32 KiB** | **5.7** | **3.3** | **18.2** | **10.4** |
| That, and no stall while the matcher's queue is predicted to drain in 5 ms | 4.5 | 6.3 | 19.5 | 9.6 |
| 32,000 bytes | 2.6 | 2.0 | 20.8 | 10.5 |

## The start of an overload

The added delay at p99, behind a simulated matcher at twice its capacity. The bound is 5 ms.

| Per iteration of the primary, with one slice on backups | ms |
|---|---|
| 3, 4, 8 slices | 5.6, 5.6, 7.4 |
| 7,000, 8,192 or 9,000 bytes | Passes |
| 12,000, 16,000, 32,000 bytes | 5.2, 5.5, 7.3 |
| From 8 KiB: a quarter, half of the backlog | Passes, 5.7 |
| From 8 KiB: half, all of the largest advance of the saved position since the queue began | 5.3, 7.3 |
| 2 slices, and 4 on backups | 10.1 |

The delay grows with the iteration's length. The probable reason, which was not traced: the queue grows until the window reacts, and a long iteration delays that signal and moves a part of the queue into the sockets, while the window
compares the stages' waits and does not add them. A quarter of the backlog keeps iterations short until the backlog exceeds 32 KiB, about the window's target, and makes them long after a pause.
More slices on backups harm this test most, and showed no gain in the surge.

## The remaining refusals

Shares of the last series' refusals, in percent.

| Cause | 2 slices | A quarter of the backlog | The same, 3% withheld |
|---|---|---|---|
| Primary: over 5 ms, mostly for the matcher | 34 | 56 | 35 |
| Primary: over 5 ms, mostly in its socket or before it | 9 | 18 | 16 |
| Primary or gateway: a stall, because the matcher's oldest entry has waited 5 ms | 28 | 9 | 18 |
| Gateway: held behind a full window | 23 | 10 | 29 |
| Gateway: others, mostly waits in members' sockets and deadlines | 5 | 7 | 2 |

Removing a rule moved its refusals to the next one. With eight slices, the primary's sockets became the largest cause. On this host, applying an entry took 0.43 to 0.5 ms at p99, or about 1 µs per order if those were full entries.
At 750,000 orders/s a partition, a primary that also sequences then has almost no spare capacity, however it divides its loop. The guess that the division alone explained the refusals was wrong.

The next steps are in [sequencing-first](sequencing-first.md) and [disk-bottleneck](disk-bottleneck.md).

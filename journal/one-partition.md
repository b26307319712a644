# One partition at 1.5 million messages a second

The problem: with one session and one partition, p99 was 10 ms against Aeron Cluster's 0.5 ms, and even 6.7 ms at 1.0M/s. Unless
stated, each figure is one run of 8-15 s on an otherwise idle 32-core guest, with 4,000 books and about 350,000 resting orders.
The hosts were shared, so single runs show only large effects. The final runs are in `benchmark-runs.md`.

## The load generator was the first limit

Its one thread saturated at 1.58M/s. The profile was flat, with much time in trivial methods next to the queue that fed the
history's compression thread. That queue had been added to *save* time. Recording on the sending thread again, together with a bit
set instead of a hash set for closed orders, took the limit to about 2.2M/s. The two were not timed apart. With the marks read
in the batch that draws the targets, and without Agrona's bounds checks in this one process, its lag's p99 at 1.5M/s is 0.1-0.2 ms.

## Stalls of 5-8 ms

A temporary probe logged every system call and iteration over 1.2 ms. Nearly all were **socket writes**, often in three processes
at the same instant, shortly after a replica had started to fill a new journal segment. The guest gets its memory from the
hypervisor in 2 MB pieces at about 4 ms per MB. While the page cache grows, socket buffers come from the same untouched pieces.

| Change | Result | Kept |
|---|---|---|
| Evict segments two behind the end, and histories each second | longest write in mid-run 0.2 ms against 7.6 ms; the first seconds still stalled | extended below |
| Touch 32 MB of socket buffers at start, through unread loopback connections | the same four stalls in the first 2.5 s | no |
| Evict all earlier segments *before* filling the next; evict the output log every 4 MB and histories every 100 ms | no iteration over 1.2 ms during the load of a quiet run | yes |

A wrong guess was that the kernel keeps socket memory in page blocks of its own, so that touching them once would do.

The cost: a consumer more than the 16 MB ring behind, and every snapshot, may read from the disk itself. In the two-partition surge:

| | p99, ms | Feed staleness p99, ms | Idle CPUs |
|---|---|---|---|
| Evicting whole files | 4.5, 2.6 | 140, 127 | 4.8, 5.1 |
| No eviction, on memory that earlier runs had touched | 2.3, 2.5 | 115, 115 | 5.3, 5.4 |
| No eviction, on untouched memory (0cd8c3b) | 3.1, 3.2, 2.4 | 346, 276, 290 | 3.2-3.4 |
| Evicting in 4 MB chunks, on untouched memory (the default) | 6.4, 2.5, 3.0 | 146, 127, 119 | 4.0-4.9 |

The first two rows alternated, and led to turning eviction off on full hosts. That was wrong: the comparison had reused warm memory.
At a steady 1.5M/s with 2 million orders, the one disk saturates after about 33 s with eviction and 50 s without. Filling segments
with zeros doubles the journal's writes; `fallocate` instead is untried.

## JVM options

Nanoseconds per input in `PartitionState.apply`, replaying one journal; medians of nine, all variants side by side:

| Options | ns |
|---|---|
| JDK 17, trap limits 0 (the default) | 319 |
| JDK 17, normal trap limits | 281 |
| JDK 25, trap limits 0 | 292 |
| Trap limits 0 and no Agrona bounds checks / `InlineSmallCode=8000` / `UseAVX=2` | 303 / 296 / 301 |

The trap limits cost an eighth. They stay, because without them a new branch at the peak sends the matcher back to the interpreter.
The other gains are within the spread of the replays.

## Credit

Credit was a constant 4,000 inputs per ms, times 2 ms plus the link's lowest latency of the last 2-4 s. In a lasting overload that
lowest latency includes the queue, so the window grew by itself. Offered 4M/s for 15 s, with 8 sessions on 4 gateways:

| | Time in the partition, p50 / p99 | Took effect |
|---|---|---|
| Constant credit | 7.0 / 22.2 ms | 1.93M/s |
| Half of the measured matching speed, while a queue stands for 2 ms | 1.1 / 2.2 ms | 1.82M/s |

The 6% is the price of smaller batches. A second defect appeared with the matcher thread: the fastest replica frees a gateway's
window, and the smallest window still carried 2.5M/s, so a slower primary could fall behind without limit. Its matcher thread
went idle, which means that it had left the 16 MB ring. A gateway now stops at 8,192 inputs that its primary has not matched.

## A second thread for the matcher

A replica spent about 300 ns per input in `apply` and 150 ns on sockets and the journal, so at 1.5M/s it was two-thirds busy.

| Option | Estimate | Built |
|---|---|---|
| Hand only the report store to a second thread | 450 to 370 ns | no |
| Several matchers in a partition | session marks and report numbers would need a merge | no |
| Match whole entries ahead on a second thread; the event loop stores and sends their reports | 260 ns on the busier thread | yes |

In overload it raised what takes effect from 1.82M/s to 2.53M/s. At 1.5M/s, the seconds without a stall had a p99 of 0.7-1.0 ms
before and 0.4-0.65 ms after. It is on only where each replica can have a second core; the two-partition surge needs those for gateways.

The first version let the event loop read the engine while it was ahead of the applied entries, and corrected the report number
in a session's status. The simulator failed 4 of 1,500 seeds, because the session's mark was ahead too. Now every reader drains the
pipeline first, and the engine throws if one forgets.

## Release 0.4.0

One session at 1.5 million messages/s, on 32 EPYC cores. Times are p50 / p99 in ms. Our figures are single unchecked runs of 9 s with temporary counters, and Aeron Cluster's three runs of 7 s on another host, so they compare only roughly.

| | wex, 10 cores | Busy, % | Aeron Cluster's echo, 20 to 22 cores |
|---|---|---|---|
| Synced | 1.7 / 6.2 | 0.53 | 172 / 338, 1.3 / 2.6, 1.5 / 5.0 |
| Unsynced | 0.87 / 4.9 | 0.39 | 0.095 / 0.22, 0.086 / 0.25, 0.099 / 0.22 |

Of our refusals, the primary made 13% synced and 5% unsynced, and the one gateway the rest. The primary's loop was 80 and 91% busy, with matching on its second thread. Six checked runs of `benchmarks/partition`, alternated with
Aeron's, were stopped after 75 s without a result: the check of one session's 12 million requests alone takes about a minute. One checked run on 16 CPUs of a loaded Xeon was clean, but its
generator's thread fell behind by 0.5 s, and 11% were refused.

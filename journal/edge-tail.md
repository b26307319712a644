# The slowest requests at the edge

**Problem.** With its files in memory on a quiet host, the surge had a p99 of 4.5 ms, against the C skeleton's 2.3. Gateways used 7.5 of their 8 cores.

## Where the slowest 1% waited

Temporary code recorded eight times for one request in 32, from its intended send time to its answer. Variants were drawn at random every 134 ms, in all processes at once, so they share the host's noise.
A figure is the median of its variant's 12 to 35 periods, in µs. This is half the surge on 16 AMD EPYC cores (fb8cf2fe; 4 gateways, 300 sessions, files in memory, unchecked, 0.5 cores stolen).

| | Until sent | Client's buffer | Gateway's socket | Until sequenced | Until the gateway has the report | Gateway's buffer | Client's socket |
|---|---|---|---|---|---|---|---|
| Mean | 52 | 271 | 80 | 195 | 597 | 227 | 55 |
| Mean of the slowest 1% | 116 | 884 | 167 | 249 | 1,044 | **1,360** | 81 |

The tail is the quiet sessions of the gateway that also has the largest session. In another run it handled 236,000 messages/s, and the others 163,000 to 182,000. Its reports waited 2.7 ms at p99, and theirs 1.3 to 1.9.

- **The order of writes minimized the mean.** A batch of 3,000 bytes that had just arrived went before a single report that had waited for 5 ms.
- **Links were written in every iteration,** 12,000 times a second per gateway, and sessions only in what was left of a slice of 25 µs.
- The intervals follow the rate of writes. So a loop that could not write shortened them, and its large sessions took even more of the writes.

## Choosing the policy

A model of one gateway and one sending thread, with the measured cost of each call, reproduced that: 29,000 writes/s to sessions, 18,000 to links, and a p99 of 4.9 ms. A random search over six orders of writes and seven constants
found many policies with a p99 of 3.3 ms at the same p50. Those for clients that do not batch all had about 250 µs between a link's writes, and gave writes half as much time as the other work. The candidates then ran on the cluster.

| Variant | Second run: p50 / p99; the edge's p99 | Third run, loops that never sleep |
|---|---|---|
| As it was | 1,322 / 3,802; 2,650 | 972 / 3,525; 2,192 |
| 220 µs between a link's writes | 1,301 / 3,825; 2,763 | 963 / 3,536; 2,123 |
| That, slices of half the other work, and intervals of at most 0.9 ms | | 1,075 / 3,868; 2,522 |
| **That interval for links, slices of 50 µs or half the other work, and the order by bytes times the cube of their age** | 1,512 / 4,270; 2,324 | 1,038 / 3,239; 1,748 |
| Intervals twice as long, slices of 90 µs | 1,521 / 4,060; 2,914 | |

The interval for links gains no latency by itself: an order waits 60 µs longer for its link, and the primary, which reads a fifth as often, returns most of that. It applies only beside 18,000 or more writes a second to sessions.

## The whole surge

On 32 cores with files on disk, the old policy alternated with the fourth variant within each run (30 s, unchecked; about 25 periods each).

| Gateways | Cores stolen | Old: p50 / p99; the edge's p50 / p99 | New | The edge's, if gateways never sleep |
|---|---|---|---|---|
| 7 | 0.0 | 2,297 / 6,704; 629 / 5,183 | 2,767 / 4,944; 773 / 2,704 | 723 / 2,653 |
| 8 | 0.3 | 2,895 / 6,900; 610 / 4,583 | 2,922 / 4,996; 757 / 2,524 | 724 / 2,661 |
| 9 | 0.3 | 3,424 / 8,011; 604 / 4,414 | 3,634 / 8,445; 796 / 3,139 | 742 / 3,662 |
| 6 | 1.0 | 4,226 / 14,615; 1,318 / 10,751 | 4,562 / 11,551; 1,814 / 6,811 | 1,610 / 6,854 |
| 8, files in memory | 2.1 | 4,429 / 18,346; 1,063 / 9,272 | 4,264 / infinite; 1,461 / 7,278 | 1,132 / 5,643 |
| 8 | 2.6 | 9,677 / infinite; 1,184 / 9,674 | 6,397 / 25,039; 1,430 / 7,604 | 1,453 / 8,958 |

So it halved the edge's p99 on a quiet host, and cost 0.15 ms of the median. A run with 3 gateways, 250 sessions and 700,000/s looked for that cost:

| Slice; links' interval; order | p50 / p99 |
|---|---|
| The old policy | 754 / 3,333 |
| 50 µs; 220 µs; cube of the age plus 100 µs | 969 / 2,925 |
| 20; 220; the same | 933 / 3,078 |
| 20; 140; the same | 806 / 2,857 |
| 20; 220; the square | 987 / 3,121 |
| 20; 220; cube of the age plus 300 µs | 852 / 2,602 |

The policy now has the original slice of 25 µs, 140 µs for links, and the last order.

## The number of gateways

The surge of 20 s on 32 cores, alternated and unchecked (1d513bad, which also has the faster syncs).

| Gateways | p50 / p99, ms | Busy, % | Busy cores | Cores stolen |
|---|---|---|---|---|
| **8** | 2.67 / 11.3, 1.86 / 4.28, 1.84 / 4.40 | 0.23, 0, 0 | 27.5, 27.3, 26.9 | 0.40, 0.02, 0.01 |
| 7 | 2.19 / 5.20, 1.93 / 4.76, 1.80 / 4.76 | 0.0004, 0.0003, 0 | 25.5, 25.8, 25.0 | 0.04, 0.01, 0.00 |

The single runs above had suggested that seven were as fast. They save 1.7 cores and add 0.4 ms to the p99, so the default stays at eight.

## Sleeping between batches

An idle loop under load slept for 50 µs. On these virtual CPUs, about 20 such sleeps a second ended over 0.4 ms late, 1.5% of the time. In the second run above, the fourth variant had a p99 of 2,897 instead of 4,270 if neither gateways nor
the generator slept. On 32 cores the gain was only the 40 µs in the table, for 0.3 cores. A loop with its own CPU now polls. Other loops sleep as before, and so does the generator, which is unchanged.

## The cost of a message

These are shares of the saturated gateway's time in a profile, and of all gateways' packets. No function of the kernel has over 3.3%.

| Item | Measured | Decision |
|---|---|---|
| Writes; reads; `epoll_wait` | 34; 24; 4% | Only fewer calls help, and their number falls with the logarithm of the interval |
| The JDK's locks, selector and layers | About 3% | Native calls would not pay |
| Acknowledgements as packets of their own | 19% of the TCP packets, and 9% of a gateway's time | Linux sends one when a read follows a second small segment, whatever `TCP_QUICKACK` says. Writing pending output before such a read gained nothing in the model, and was not built |
| The lookup of a symbol's partition | 4% | The largest item in Java. A smaller table would need inexact keys |
| Page faults; collections | None in 2 s of the peak; none in the peak | |

**What stands in the way.** A write and its read cost about 15 µs on these machines, and a third of the messages come from sessions with under 3,000 a second. Eight gateways can write those about once a millisecond, in each direction.
The gateway with the largest session also handles 345,000 messages/s at about 1 µs each, so the reports of one sync take it over a millisecond to write.

## Many sessions

Each is one unchecked run of 15 s on 16 cores, with one partition and no subscribers.

| Load | Before: p50, busy | Now |
|---|---|---|
| 1,200 sessions, 4 gateways, 750,000/s | 3.0 ms and 9.8%, [earlier](edge-latency.md#harsher-traffic) | 2.8 ms, 0.05%. The partition did not fall behind |
| 10,000 sessions, 2 gateways, 150,000/s | 36 ms, 7.2% | 9.1 and 9.8 ms; 2.2 and 3.0% |

The second is still past the capacity of two gateways and two sending threads, which make 90,000 socket calls a second each. One run also had a young collection of 71 to 79 ms in each gateway at the end of its peak, and one of 50 ms in a replica.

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

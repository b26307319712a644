# Benchmark runs

Every run on the 32-core benchmark machine (AMD EPYC, OpenJDK 17.0.15), including the bad ones. Each sitting is on another
host. "vCPU wait" is the time in seconds for which a job's virtual CPUs waited for the host. Latencies are in µs; `inf`
means that the percentile is a `busy` answer. Runs are shorter than the method asks: 8 s steady, 12 s surges.

The "partition" rows use the cluster and load commands of `RUN_SECONDS=8 benchmarks/partition RATE`, through a driver
that also samples the CPU time of all JVMs (the generator included) and runs the checks in parallel afterwards.
"Small book" adds `CLUSTER_OPTIONS="--symbols one-symbol.csv" LOAD_OPTIONS="--resting-orders 1000"`.
The Aeron rows are from `benchmarks/aeron-cluster --rates 1000000,1500000,2000000,2500000 --seconds 8 --histogram-dir D`.
Both systems' percentiles are the first row of the `.hgrm` file at or above the percentile, so they are slightly high.

## Sitting 1: 86c1e52

| System | Rate | p50 | p90 | p99 | p99.9 | p99.99 | max | Send lag p99 | Busy | Took effect /s | Cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| partition | 1.0M | 297 | 593 | 6,743 | 10,183 | 11,119 | 11,559 | 2,491 | 0 | 999,845 | 7.0 |
| partition | 1.5M | 913 | 5,935 | 10,191 | 13,207 | inf | inf | 6,539 | 5,134 | 1,499,236 | 7.6 |
| partition | 2.0M | 99,775 | 381,183 | inf | inf | inf | inf | 560,127 | 632,762 | 1,785,604 | 8.0 |
| partition | 2.5M | 4,452,351 | 8,179,711 | inf | inf | inf | inf | 8,740,863 | 843,891 | 1,138,857 | 5.9 |
| small book | 1.5M | 812 | 30,127 | 58,143 | 63,711 | 64,479 | 64,703 | 56,159 | 0 | 1,497,258 | 6.0 |
| small book | 2.5M | 136,959 | 173,695 | 191,231 | inf | inf | inf | 181,887 | 107,905 | 2,469,101 | 6.1 |
| Aeron | 1.0M | 83 | 124 | 438 | 6,341 | 8,245 | 8,495 | | | | 22.1 |
| Aeron | 1.5M | 92 | 144 | 508 | 1,618 | 2,515 | 2,775 | | | | 22.1 |
| Aeron | 2.0M | 101 | 152 | 355 | 2,982 | 5,562 | 5,816 | | | | 22.2 |
| Aeron | 2.5M | 82,575 | 796,918 | 1,074,790 | 1,077,936 | 1,078,985 | 1,078,985 | | | | 22.2 |

All six checks were clean. vCPU wait: partition 9.0, small book 0.3, Aeron 10.4. P2 and P3 are missed. Send lag is most of
the latency, also with the small book, so the single generator thread saturates at about 1.5M/s.

| `benchmarks/failover FAULT 1500000 12` | Gap ms | p50 | p99 | Busy | Check | vCPU wait |
|---|---|---|---|---|---|---|
| kill-primary | 53.5 | 1,493 | 8,751 | 23,722 | FEED_CATCH_UP alone failed (1,279 ms) | 22.7 |
| freeze-primary | 50.0 | 1,459 | 8,303 | 21,154 | FEED_CATCH_UP alone failed (1,088 ms) | 13.8 |

# Measuring the latency that members see

With both backups paused for 60 ms once a second, members' p99 was 36-59 ms while the console showed 1-3 ms. The gateway timed one input per
partition, and started the next timing only when that one was acknowledged. A stall therefore gave one slow sample among thousands of quick
ones: coordinated omission. The timing also ended at the acknowledgement, so it missed the gateway's own queue and the path of the reports.

## Where to time

| Option | Verdict |
|---|---|
| A timestamp in each slot of the input window | Not built. It ends at the acknowledgement, so it misses a paused report source, and it depends on how admission works |
| An arrival time that the matcher echoes | Not built: eight more bytes in every input and report, in the journal too |
| A hash map per login, by request ID | Not built. It grows during a stall and for a member that does not read, and a member chooses the keys |
| Timing every n-th request, with a weight | [Added later](congestion-window.md#the-gateways-cpu-time), by a hash of the ID. An answer must still be recognized as sampled, and the rate of sampling must follow the load |
| One direct-mapped table per gateway, by login and request ID | Chosen: fixed memory, constant time, and only two call sites on the path |

On a collision the newer request is not timed. Evicting the older one would drop exactly the slow requests. A slot is given up after 10 s,
because a request whose connection has closed is never answered. Replayed reports carry old request IDs, so only reports past the login count.

The cost per request and answer, in a loop over 600 logins with 256 requests in flight. Each is the best of 100 runs, on a host with a load average of 85:

| | ns |
|---|---|
| 65,536 slots (1 MiB), which timed 99.6% of the requests | 36-45 |
| 4,096 slots, which timed 94.1% | 26 |
| 65,536 slots, without recording in the histogram | 21 |

At 170,000 messages/s that is 0.7% of a gateway's core. The large table stays: cancels pile up during a failover, which is when the figure matters.

## From gateways to one figure

Percentiles cannot be merged, and the p99 of a single second jumps by a factor of 50 depending on whether it holds a stall. So each sample
carries counts in buckets that are 10% wide, and the page merges them over all gateways and 10 s. In `/metrics`, the stages' usual buckets
(25, 50, 100 ms) would put a p99 of 52 ms anywhere up to 100 ms, so this stage has ten per decade.

Rates used to be each node's last two samples. When a gateway restarted, its last second was lost and its sessions appeared elsewhere up to a
second later, so the total dipped like a halt. Now a node sends a last sample as it stops, and the page interpolates all counters to one time range.
Through a restart of one of two gateways at 20,000 messages/s, the figure stayed between 18,509 and 21,229.

## Against the load generator

`benchmarks/console-accuracy`, on 32 cores with a load average of 28-115. The busy share of the page was within 6% of the generator's in every
run that averaged its readings. The p99 in ms, as generator / page; a page's figure is the median of its 10 s windows:

| Paused once a second | Runs of 40-45 s | Runs of 10 s |
|---|---|---|
| Both backups, 60 ms | 57 / 58, 57 / 58, 56 / 55, 56 / 55, 53 / 52, and 196 / 143 while the generator itself ran 96 ms late | |
| Both backups, 200 ms | 229 / 199 | |
| The primary, 30 ms | 20 / 18, 22 / 21 | |
| One of two gateways, 60 ms; arrival at the earliest possible time | 55 / 73, 73 / 67 | |
| The same; arrivals spread over the pause | 41 / 33, 61 / 40, 45 / 20, 47 / 36 | 22 / 17, 28 / 22, 64 / 48 |

A paused gateway is the hard case. It knows only that a request arrived during the pause. The first version used the bound that admission uses, which charges
every request the whole pause: the page never showed less than 63 ms. Spreading the arrivals evenly gives a figure that is a fifth to a quarter too low
over the same ten seconds. Only about 1.5% of the answers are slow there, so the p99 lies on a steep part of the distribution, and the time after
the gateway's write is missing. Receive timestamps from the kernel would be exact, but Java's sockets do not offer them.

The longer gateway runs compare unlike things: each had one window with 15% busy replies, which sets the run's p99 but not the windows' median.
In the one that also read `/metrics`, which covers the whole run, that gave 48 ms against the generator's 47.

On quiet 8-core machines, 40 s runs, as generator / `/metrics` / page. The busy shares agreed within 5%.

| Paused once a second | p99, ms |
|---|---|
| Both backups, 60 ms | 57 / 55 / 55, 59 / 56 / 58 |
| The primary, 30 ms | 31 / 26 / 20, 33 / 25 / 18 |
| A gateway, 200 ms | 178 / 174 / 181, 179 / 176 / 173 |
| A gateway, 60 ms | 42 / 26 / 22, 39 / 29 / 25, 38 / 27 / 23, 28 / 23 / 20 |
| A gateway, 20 ms | 19 / 14 / 2.6, 26 / 16 / 4.0 |

So the page is within a quarter where the slow answers are well over 1% of all, and too low where they are about 1%. Two causes have not been separated: the generator's figure covers
the whole run, its cold start included, and it includes the generator's own delay in reading a burst of replies.

## The console's accuracy

`benchmarks/console-accuracy TARGET PAUSE_MS` pauses nodes once a second at 20,000 messages/s and compares the figures. On 32 busy, shared cores with JDK 17:

| Paused | Runs | Busy share, `wex load` | Console | p99 of answered requests, `wex load` | Console |
|---|---|---|---|---|---|
| Both backups, 60 ms | 4 of 40 s | 4.0-4.7% | 4.0-4.7% | 56-57 ms | 55-58 ms |
| The primary, 30 ms | 1 of 40 s | 2.6% | 2.6% | 22 ms | 21 ms |
| One of two gateways, 60 ms | 3 of 10 s | 1.8, 2.5, 18% | 1.9, 2.5, 19% | 22, 28, 64 ms | 17, 22, 48 ms |

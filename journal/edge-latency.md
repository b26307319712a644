# Latency and cost between the member and the gateway's link

**Problem.** In the surge on 32 cores, about 2 ms of the median lay outside the round trip from the gateway to the partition, more than the C skeleton needs for the whole path.
The generator also stalled for 30 ms once in a run.

## Where the time goes

Temporary counters summed each message's wait in every queue. A wait in a socket came from the writer's timestamps in shared memory. Variants changed every 0.4 s within one run, so they share its noise;
a cell is the median of 7 periods' means, in µs. The full surge on 32 AMD EPYC cores (3fda334c, unchecked), on a host that withheld 1.6 cores and had syncs of 2 ms, so 20 to 35% of the requests were refused in every variant.

| Variant | Until sent | Client's buffer | Gateway's socket | Link's buffer | Link's socket | Gateway's buffer | Client's socket | Sum | Iteration of a gateway, by time |
|---|---|---|---|---|---|---|---|---|---|
| As it was | 380 | 268 | 405 | 187 | 376 | 367 | 375 | 2,358 | 655 |
| No sleeps | 217 | 249 | 309 | 137 | 291 | 320 | 226 | 1,749 | 518 |
| No sleeps and no intervals | 324 | 120 | 364 | 170 | 334 | 306 | 339 | 1,957 | 616 |
| Intervals 2.5 times as long | 185 | 458 | 222 | 99 | 193 | 394 | 205 | 1,756 | 363 |
| 12 writes per iteration, longest total wait first | 185 | 293 | 228 | 119 | 214 | 390 | 179 | 1,608 | 314 |
| **5 writes per iteration** | 151 | 319 | 150 | 89 | 163 | 479 | 159 | 1,510 | 201 |
| 5 writes, no sleeps | 78 | 279 | 123 | 74 | 139 | 455 | 92 | 1,240 | 168 |
| 5 writes, intervals 2.5 times as long | 192 | 513 | 116 | 70 | 128 | 413 | 157 | 1,589 | 159 |
| 6 gateways, as it was | 718 | 381 | 762 | 363 | 652 | 667 | 655 | 4,198 | 1,222 |
| 6 gateways, 5 writes | 143 | 563 | 205 | 122 | 189 | 1,017 | 145 | 2,384 | 260 |

A repetition gave 2,529 as it was, 2,255 without sleeps, 1,648 with 5 writes, and 1,432 with both. The guess had been the flush policy's intervals. They are a quarter of the sum, and without them the loops only
make more writes and longer iterations. Five of the seven waits are half an iteration each, and an iteration was mostly the writes of some 30 sessions at 10 µs each.

## Time slices for writes

`FlushScheduler` writes sessions for 50 µs, and then polls again. The session with the longest total wait of its bytes comes first, so the twenty that send half of the messages rarely wait, and a saturated loop batches the quiet ones.

| Question | Choice |
|---|---|
| A count or a time | A time, which suits any cost of a write. It is at least a quarter of the iteration's other work: beside a flood, which is read for 0.8 ms, 5 writes would make a quiet session wait for 15 iterations |
| Thousands of sessions | At least an eighth of those that are due, since each iteration examines them all |
| Replicas, publishers and most clients | Up to 8 pending connections are written as before |

The cost is twice as many writes to the links, 89,000/s instead of 44,000 for all gateways.

## The cost of a socket call

A write took 10 µs there and a read 3.4; on the Xeon of the other entries, 5.3 and 1.9. The kernel has 60% of a sending thread and 66% of a gateway, and no function of it has 4%.
A C probe with 8 pairs of threads and 75 sockets each, in µs per write and read, three runs:

| Variant | EPYC | Xeon, one pair, two runs |
|---|---|---|
| `write`, `read` and `epoll_wait` | 11.3, 10.2, 10.6 | 6.4, 6.4 |
| `sendto` and `recvfrom` | 10.5, 9.8, 10.4 | 6.6, 5.9 |
| Reno instead of BBR | 9.9, 10.2, 10.7 | 7.1, 6.0 |
| Edge-triggered | 10.1, 10.0, 10.7 | 6.6, 6.3 |
| io_uring: 8 sends and all reads in one call, registered files | 8.2, 8.7, 9.3 | 6.8, 6.3 |
| io_uring with multishot reads instead of epoll | 8.8, 9.1, 9.6 | 6.7, 6.4 |
| Both ends on one thread | 8.9, 8.6, 9.2 | 4.4, 4.8 |

So io_uring would save at most a sixth of the kernel's time on one processor, about 1.6 of 26 cores, and nothing on the other. Part of that is fewer reads per write, 0.84 instead of 0.88.
It needs native code in members' programs, and reads that complete before the loop has chosen their length, on which the read quota and `ArrivalEstimator` depend. It was not built.
`SO_RESERVE_MEM` was refused without a memory cgroup. A cache line takes 235 ns between two of those vCPUs, and 55 within a core complex, but the host moves them, so a guest cannot choose neighbors.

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

A slice is [now](edge-tail.md) at least half of the other work, and the order gives age more weight.

`FlushScheduler` writes sessions for 25 µs, and then polls again. The session with the longest total wait of its bytes comes first, so the twenty that send half of the messages rarely wait, and a saturated loop batches the quiet ones.

| Question | Choice |
|---|---|
| A count or a time | A time, which suits any cost of a write. It is at least a quarter of the iteration's other work: beside a flood, which is read for 0.8 ms, 5 writes would make a quiet session wait for 15 iterations |
| Thousands of sessions | It ranks the oldest 128 that are due, and writes at least the square of their number divided by 256 ([now](late-loops.md) 64 of 128, and no minimum of fewer). [Below](#ten-thousand-sessions) is why |
| Replicas, publishers and most clients | Up to 8 pending connections are written as before |

The cost is twice as many writes to the links, 89,000/s instead of 44,000 for all gateways.

A second series had the slices as built, at 50 µs (f335386b; periods of 0.25 s, 12 to 14 of each variant, unchecked). The host's load changed between runs, so only the rows of one run compare.
The skeleton had a p50 of 2.0 ms and a p99 of 7.3 before the first run, and 1.7 and 3.0 after the run with 5 gateways.

| Gateways; cores stolen | Variant | Sum of the mean waits, µs | Member's p50 / p99, ms | Cores of gateways and senders |
|---|---|---|---|---|
| 6; 2.5 | No slices | 4,762 | 10.4 / infinite | 11.8 |
| | Slices, oldest first | 3,389 | 8.8 / 17.3 | 11.8 |
| | Slices, longest total wait first | 2,412 | 7.3 / 16.6 | 11.8 |
| 8; 1.0 | No slices | 1,861 | 5.3 / 9.5 | 15.3 |
| | Slices, oldest first | 1,745 | 5.5 / 11.3 | 15.3 |
| | Slices, longest total wait first | 1,293 | 5.2 / 10.1 | 15.3 |
| 6; 0.9 | Slices of 100 µs | 2,299 | 4.7 / 11.4 | 11.9 |
| | 50 µs | 2,141 | 4.3 / 11.5 | 11.8 |
| | **25 µs** | 1,916 | 4.0 / 11.0 | 11.9 |
| | 50 µs, and 200 µs between a link's writes | 2,175 | 4.4 / 11.7 | 11.8 |
| 7; 0.2 | 50 µs | 1,410 | 3.2 / 7.7 | 13.7 |
| | No sleeps | 1,396 | 3.3 / 7.9 | 14.0 |
| | Half the intervals | 1,407 | 3.0 / 7.7 | 13.8 |
| | Intervals twice as long for quiet sessions and shorter for fast ones | 1,331 | 3.1 / 7.5 | 13.6 |
| 5; 0.1 | 50 µs | 2,425 | 3.6 / 12.3 | 10.0 |
| | Twice the intervals | 2,407 | 3.5 / 11.2 | 10.0 |

So the slices pay where the loops are saturated, and make 5 to 7 gateways usable. **With 8 they shortened the edge's waits by 0.6 ms and left the member's latency as it was.** The guess is that the saturated primaries lose
as much to the more frequent, smaller writes; that was not traced. The flush policy's constants no longer matter, and stay.

### Ten thousand sessions

The first version ranked every due session in each iteration, and wrote at least an eighth of them. With 10,000 sessions nearly every message needs its own write, so the ranking added to a loop that was 90% busy,
and a report waited for eight iterations. At 150,000/s on 2 gateways, p50 rose from 2.3 ms to between 3 and 13. A later series on a busy host, one run each, in this order:

| | Bounded ranking | The first version | No slices (3fda334c) | Bounded ranking |
|---|---|---|---|---|
| p50 / p99, ms | 2.7 / 11.7 | 5.0 / 34.6 | 3.4 / infinite | 7.4 / 43 |
| Busy, % | 0.3 | 1.1 | 4.1 | 0.8 |

That does not establish the gain. All of them are at capacity, and each thread also writes 10,000 clock requests a second, which could travel with orders.
One process runs those 10,000 sessions under `ulimit -n 20000`, with a clean check. It also runs 15,000 subscribers, but has descriptors for only 3,244 UDP sockets beside theirs, and says so.

## The generator's stalls

| Cause | Evidence | Change |
|---|---|---|
| A young collection of 29 ms, 28 s into the run | The run allocates about 4.5 MB/s, three quarters of it for the subscribers' datagram signatures and expiry checks. Its threads' allocation buffers reserved another 55 MB | Buffers of 64 KiB. Six runs of 14 to 30 s followed; the five with a log had no collection. **A peak of over a minute still has one** |
| Histories took 105 MB/s of a disk that the journals had saturated | A block trace | Beside a local cluster, each was written at 1 MB/s, and the rest after the run. [Reverted](benchmark-audit.md) |
| First use of that memory | In a new virtual machine's first run, page faults took 0.4 cores, and senders stalled three times for 53 to 73 ms. Later runs had neither | The memory is allocated before the run. Not measured again |
| Up to 25 ms in the first 0.1 s, at the base rate | All senders stop inside Java code, apparently for the JVM's locks | None |

The generator's own code takes about 1.2 µs per message, and no method of it has 2% of the thread. `SlotQueue` now restarts at its first slot whenever it is empty, so that a quiet session uses one slot and not 64 in turn. That was not measured alone.

## Packets on small machines

With 187,000 messages/s and 75 sessions, a member's host sent up to 80,000 packets/s, where d7052dd's sent 37,000. On loopback, with the round trip set to 2 ms, the same policy made 29,400 writes and 800 bare acknowledgements.
The interval followed the lowest round trip ever, and the rates rose during a run, so the likely cause is that this lowest value is a small part of the usual one. It now follows the median of seven samples,
less 0.4 ms for a LAN, and writes leave on a shared grid of 262 µs so that a tunnel wakes once for several. The two changes were not measured apart.

| Full surge, different hosts | Packets/s out: member, gateway, backup | p50, ms: partition, member |
|---|---|---|
| b765b9f3, the lowest round trip | 48,000 (up to 66,000), 75,000, 31,000 | 6.8, 14 |
| ecc496cc, the median | 41,000 (up to 44,000), 60,000, 22,000 | 9.9, 17 |

That ended the outliers, but was wrong for links: an order waits for four of them, and they are a small part of the packets. Their weight is now 2 instead of 9, which in simulation gives d7052dd's 0.4 ms. **It has not been measured on those machines.**
Not tried: shorter intervals for the fastest sessions there, which by calculation would save 1 ms of the median for 2,000 more packets a second.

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
Under 0.1% of the reads returned nothing.

**What stands in the way of 20 cores.** With 7 gateways, the edge makes 670,000 writes and somewhat more reads a second, which is 9 cores of kernel time. A quarter of the messages come from sessions with under 2,000 a second, and need a write each
unless they wait for milliseconds. Five gateways force that wait: 10 cores at the edge and 22 in all, for 0.4 ms more at p50 and 4.6 ms at p99.

## Harsher traffic

The traffic of `benchmarks/surge-variants` at half the surge (542f6010, 16 cores, one partition, 4 gateways, 12 s, unchecked, one run each). Other clusters used the disk and the other cores, so these runs prove no target.

| Traffic | Cores stolen | p50 / p99, ms | Busy, % | Note |
|---|---|---|---|---|
| The surge | 0.6 | 2.0 / 64 | 0.8 | All refusals in one second; the others' p99 was 4 to 9 ms |
| Bursts every 2 ms | 1.7 | 3.0 / 16 | 0.4 | |
| Deep queues | 2.9 | 6.5 / 22 | 0.8 | |
| 1,200 sessions | 0.3 | 3.0 / infinite | 9.8 | p99 6 to 13 ms for five seconds. Then the partition was late until the peak ended, which was not diagnosed |
| 1.5 times the rate | 0.0 | 4.3 / infinite | 10.8 | |

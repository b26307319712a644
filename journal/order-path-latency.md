# Latency of the order path

The problem: the first complete version could not carry the surge. At 1.5M messages/s a quarter of the orders got `BUSY` and
p50 was 177 ms (f1df357). Unless stated, each figure below is one 10-20 s surge on 32 cores without subscribers. Two machines
were used, and both were noisy: the floor's p99 ranged from 0.95 to 3.4 ms within two hours. Single runs therefore show only large
effects. The final, repeated runs are in `benchmark-runs.md`.

## Roofline

Measured on these machines:

| Operation | Cost |
|---|---|
| Load outside the 1 MB L2, dependent | 230-300 ns, even for a 2 MB array: there is effectively no L3 |
| The same, independent loads overlapping | 15-25 ns |
| Loopback socket write / read between two busy cores | about 9 / 3 µs, and up to twice that on a noisy host |
| A fresh page of memory or page cache | 4 ms per MB |
| Rewriting cached pages and syncing them | 1.7 GB/s |

Per message at the surge, with 2 partitions and 9 gateways:

| Stage | Bytes | System calls | Cold cache lines | Bound |
|---|---|---|---|---|
| Client | 49 out, 116 in | one write and one read per active session and iteration | about 5 | sockets |
| Gateway | 49 + 116 in, 60 + 116 out | the same, plus 4 on its links | about 3 | sockets: 72% of its profile is `read` and `write`, 10% `epoll_wait`, 9% routing |
| Primary | 60 in, 60 to the file, 120 out | per entry: up to 11 reads, 1 file write, 2 writes | about 13 | memory: 13 × 23 = 300 ns, plus about 150 ns of instructions |
| Backup | 60 in, 60 + 35 to files, 58 out | per entry: 1 read, 1 file write, up to 6 writes | about 13 | the same |

A gateway's iteration of length T serves the sessions that sent during T. With Zipf sessions that is about
`a (ln(600 / a) + 0.42)` sockets over all gateways, where `a = 215,000 × T`. At 12 µs a socket and 9 gateways, plus links and
routing, the fixed point is T ≈ 0.35-0.4 ms. An order waits for four such iterations (client and gateway, each way), each 0.75 T on
average and up to 1.5 T, and spends about 0.3 ms in its partition. So the roofline for **p50 is about 1.4 ms and for p99 about
2.4 ms**. At that cost the 1 ms goal would take about 15 gateways and 15 client threads: more cores than the machine has.
On a quiet host a socket costs about 7 µs, T is about 0.15 ms with 8 gateways, and the same model gives p50 0.7 ms and p99 1.2 ms.

## What was tried, in order

| Change | Before | After | Kept |
|---|---|---|---|
| Matcher prefetch, reserved huge pages and JIT warm-up, together (with subscribers) | p50 177 ms, 25% busy | p50 18 ms, 15% busy | yes |
| One backup replies instead of the primary | p50 5.7 ms, 437k busy | p50 1.8 ms, 24k busy | default |
| Switch the report source after 2 ms of lag | | **livelock**: 309k requests unanswered after 30 s | no |
| Add a second source for 100 ms instead | livelock | no unanswered request since | yes |
| At most 10 socket writes per iteration, to read sooner | p50 2.4 ms | p50 3.2 ms (3.6 and 3.3 ms in a second pair) | no; in 8a77d8d |
| Matcher and report store layout (`order-book.md`) | 850-1,000 ns per input in the cluster | about 400 ns | yes |
| No periodic safepoints | a pause of 0.5-50 ms in some process every few hundred ms | none logged | yes |
| No branch pruning in C2 | 17 deoptimizations in one replica during a surge | none; not timed alone | yes |
| **Pin each event loop, and confine all other threads** | p99 18.4 ms, 20k busy, longest gap 14 ms | p99 7.2 ms, no busy, longest gap 1.6 ms | default |
| 11 gateways instead of 9 (no room is left for market data) | p50 1.7 ms (with subscribers) | p50 0.93 ms, p99 3.4 ms | no |
| 3 partitions and 9 gateways (likewise) | | p50 1.0 ms, p99 2.1 ms | no |
| 4 partitions, before pinning | | p50 8 ms to 1.4 s: more polling threads than free cores | no |
| 8 gateways instead of 9, so 10 CPUs are shared instead of 8 (with subscribers) | shared CPUs never idle: p99 14 ms, feeds 5 s stale | p50 0.57 ms, p99 1.35 ms, feeds 131 ms; the host was quieter too | default |
| Defer journal compression during a surge | 1.0-1.9 cores | 0, but 0.2-1.3 cores fill new segments | yes |

Notes on the surprises:

- **The scheduler.** With a third of the CPUs idle, event loops spent 7-16% of their time runnable but waiting
  (`/proc/PID/task/TID/schedstat`). Threads that an event loop wakes were placed on its own CPU. Pinning took that to 0.1%.
  The disk's interrupts all went to the last CPU, so the first and last are never dedicated.
- **Switching sources made overload worse.** Each switch dropped the live reports and asked the new source for a replay of every
  session, which made it late in turn. Queued replays were not canceled either.
- **A timed warm-up was too short on a busy machine**: it never built a book large enough to reach the prefetching code. It now
  counts requests. Even so, rare branches caused recompilations of 100-900 ms at the peak, hence the trap limits.
- **Half of the matcher's profile was attributed to the wrong code.** Copying a report right after encoding it fails store
  forwarding, and so waits for the book's pending cache misses.

- **"Nothing allocates, so there are no collections" was wrong.** Every run had a 7-10 ms second at about 13 s. The GC log showed
  a young collection of 26 ms in the load generator, whose subscribers allocated an `Instant` per book, and one of 8-12 ms in each
  replica. The wall clock no longer allocates, and both young generations are larger.

## Priority inversion

Some surges had an event loop iteration of 50 to 175 ms, and once an election, even without steal time. The safepoint log had nothing during
the load. `perf` call stacks of `sched_switch` caught three waits of 25 to 43 ms, all in `CompileBroker::compile_method_base`: a loop that
requests a compilation takes the lock of the compile queue, and the compiler threads ran at [nice 19](feed-latency.md) on busy CPUs.

Five alternating pairs of unchecked 12 s surges, in ms:

| Compiler and log maintenance threads | Longest iteration of a replica or gateway | p99 | Busy replies | Feed staleness p99 |
|---|---|---|---|---|
| Nice 19 | 53, 23, 11, 36, 106 | 3.9, 2.9, 3.6, 2.2, 9.1 | 0, 0, 0, 0, 12,862 | 123, 115, 116, 113, 136 |
| **Normal priority** | 19, 10, 29, 20, 37 | 6.7, 3.3, 2.8, 3.3, 6.7 | 2,434, 0, 2,221, 3,048, 4,014 | 152, 128, 119, 139, 131 |

Normal priority costs the feeds about 13 ms, does not improve p99, and had small bursts of busy replies in more runs. It was chosen because a
pause over 45 ms deposes a primary, and feeds must not slow the matcher. Nice 5, and nice 19 for the preallocator alone, kept iterations
under 35 ms in four runs each, but the host was too contended to show any gain for the feeds.

## A ninth gateway, and the order of socket calls

With 8 gateways the floor itself has a p99 of 1.8 to 2.0 ms, against 1.1 to 1.4 with 11, and 87% of a gateway's samples are in the kernel.
Nine alternating pairs of unchecked 20 s surges, and two of 16 s, all still with nice 19:

| Gateways | p99, ms | Median feed staleness p99, ms |
|---|---|---|
| **8** | 2.5, 2.6, 1.9, 2.0, 5.3, 7.9, 7.0, 3.2, 5.8, 3.1, 1.6 | 116 |
| 9 | 1.9, 1.8, 1.3, 2.4, 2.5, 3.0, 2.7, infinite, 6.0, 2.1, 2.0 | 126 |

Nine are usually faster, but leave three idle CPUs instead of five. In eight more runs with nine on a contended host, six had over 1% busy
replies; there were no runs with eight beside those. Four of the eight had the load's sender threads at nice 10, to favor its
subscriber threads, without a clear gain. The default stays 8.

Three changes to the event loop were switched every 33 ms within one run, so that they shared its noise. None gained, and none is kept.

| Change, each with those above it | p50, µs | p90 |
|---|---|---|
| None | 847 | 1,433 |
| A gateway reads its report links again before it writes | 835 | 1,311 |
| It writes to the primaries before that | 853 | 1,391 |
| Sockets with more pending bytes are written first | 871 | 1,474 |

Polling for 20 ms instead of 500 µs before blocking gave a p99 of 2.5, 1.6 and 2.6 ms, against 1.8, 1.3 and 2.4.

## Not tried

- Native epoll or io_uring. Entering the kernel and the JDK's layers are under 10% of a gateway's profile. The rest is the TCP
  stack and cache lines moving between cores, which batching system calls does not remove.
- Running each load thread on its gateway's core. It would keep the socket's memory in one cache, but no real member can do it.
- Another collector. JDK 25 may be faster: in one replay of a journal it took
  509-812 ns per input against 798-867 on 17.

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

## Not tried

- Native epoll or io_uring. Entering the kernel and the JDK's layers are under 10% of a gateway's profile. The rest is the TCP
  stack and cache lines moving between cores, which batching system calls does not remove.
- Running each load thread on its gateway's core. It would keep the socket's memory in one cache, but no real member can do it.
- Another collector. JDK 25 may be faster: in one replay of a journal it took
  509-812 ns per input against 798-867 on 17.

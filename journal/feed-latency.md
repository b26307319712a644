# Feed staleness and relay capacity

## Problem

Healthy subscribers' p99 staleness was 250-310 ms at an interval of 100 ms, against a limit of 120. One relay could not serve 5,000
subscribers, and four ITCH readers had a p99 of 371 ms against 5.

## Roofline

Staleness is the interval plus the age of a book when it is read, so that age may be 20 ms. A publisher interval of 20 ms, and five
phases whose rounds take up to 16 ms, exceed that by themselves.

A loop that only writes 730 bytes to each of 5,000 loopback sockets every 100 ms takes 8.5 µs a write (9.3 with 1,250 sockets, 8.3 with
IPv4-only sockets). The default mix needs about 45,000 writes a second, so the floor is 38% of a core.

| Share of a relay's core, 5,000 subscribers, benchmark series 2 | % |
|---|---|
| `write` (about 11 µs each), and the JDK around it | 54 |
| Pongs: `epoll`, `read`, credit | 12 |
| Encoding images | 11 |
| Copying images, with their cache misses | 10 |
| Applying about 340,000 upstream differences a second | 9 |

## Changes

These went in together, so their separate gains are not measured.

- **Flat records.** A book was five objects behind three hash lookups, decoded and checksummed at ten levels on every hop. It is now 46
  words of one array, and a link carries the changed words of the requested depth. A history of word masks gives a difference from any of
  the last 32 versions.
- **Polling.** The publisher reads a fifth of the books every 2 ms instead of tracking each report. `BookListener` takes a listing index,
  which removes `OrderBookPrefetcher` (12% of a standby's samples) and the miss that it hid (13%).
- **Phases 2 ms apart**, one per loop iteration, each write straight from one shared buffer.
- **Off the loop:** `itch.log` writes, GLIMPSE (a few books per step, kept current from ITCH by a worker) and TLS handshakes.
- **Warm-up** of publishers and relays.

Ruled out by arithmetic: relaying encoded images saves the encoding, but takes 60 MB/s per link instead of about 15. Requesting books
before each round needs a round trip per tier. A matcher without reports was not built, as `ReportWriter` has about 1% of the samples.

## What failed

- Under overload, heartbeats took half of a relay's writes, which made it later still. An overdue round now replaces the heartbeat.
- Branch-free varints left `VarintCursor.write` at 5% of the samples, from 6%.
- Feed threads waited for a CPU 20-40% of the time. That looked like the kernel stacking them on one CPU, so each was pinned to a shared CPU of
  its own. The relays' wait fell from 24-31% to 14% in a machine's first run, and from 12% to 10% in its second, but the subscriber
  threads' hardly changed. The host's noise differed between those runs, so the gain is not established.
- A version without an event carried the time of the previous event, which showed as catch-up times of 1.1 to 1.9 s after a thaw whose
  books had arrived in 0.4 s.
- Eight CPUs of a machine with other jobs gave 18-20 µs a write and no usable tail.

## Runs

32 virtual cores, JDK 17, two partitions, a surge to 1.5M/s, single runs. "Wait" is the seconds that the virtual CPUs waited for the host
during the run. The first run of a benchmark series also touches fresh memory. Times are in ms.

| Series | Run | Seconds | Wait | Staleness p50 / p99 | Catch-up | Relay CPU | ITCH p50 / p99 | Ack p99 | Check |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 2,500 on two relays | 20 | 17 | 112 / 368 | 623 | 40% | | 12.5 | |
| 1 | 5,000 on one | 20 | 3 | 119 / 158 | 641 | 97% | | 2.35 | |
| 1 | 2,500, ITCH | 20 | 1 | 109 / 248 | 695 | | 1.3 / 33.5 | 2.62 | clean |
| 1 | 2,500, backup frozen | 20 | 48 | 108 / 135 | 624 | | | 7.2 | clean |
| 1 | 50,000, 300k/s, 8 gateways | 20 | 8 | 224 / 1,782 | 1,936 | 87% | | 249 | **1,140 `FEED_CATCH_UP`** |
| 2: varints, rarer pings | 2,500 | 15 | 148 | 115 / 484 | 651 | 39% | | 14.2 | |
| 2 | 2,500 | 15 | 48 | 112 / 213 | 696 | 41% | | 29.5 | |
| 2 | 2,500, four loops on exclusive CPUs | 15 | 102 | 157 / 529 | 680 | 39% | | busy | |
| 2 | 5,000 on one, the same | 15 | 34 | 127 / 208 | 667 | 98% | | 12.3 | |
| 2 | 5,000 on one | 15 | 8 | 118 / 156 | 665 | 99% | | 2.91 | |
| 3: pinned | 2,500 | 15 | 15 | 112 / 521 | 675 | 42% | | 11.4 | |
| 3 | 2,500, ITCH (figure lost) | 15 | 1 | 107 / 133 | 643 | 39% | | 2.50 | |
| 3 | 5,000 on one | 15 | 1 | 110 / 136 | 704 | 94% | | 2.26 | |
| 3 | 50,000, 300k/s, 2 gateways | 20 | 1 | 215 / 1,317 | 930 | 92% | | 38.8 | clean |
| 3 | 5,000, edge tier frozen | 25 | 4 | 108 / 128 | 1,697 | | | 3.28 | **4,590 `FEED_CATCH_UP`** |
| 4: change times | 2,500, primary killed | 15 | 65 | 108 / 513 | 686 | | | 8.8 | clean |
| 4 | 2,500, ITCH | 30 | 44 | 109 / 216 | 661 | | 1.8 / 15.7 | 24.0 | clean |
| 4 | 5,000 on one | 30 | 30 | 118 / 187 | 701 | 98% | | 6.0 | |
| 4 | 4,000 on one | 30 | 1 | 107 / 133 | 645 | 85% | | 2.43 | |
| 4 | 5,000 without stalls, edge tier frozen | 25 | 2 | 108 / 131 | 724 | | | 2.72 | clean |
| 5: a timeline in the load | 2,500, primary frozen | 15 | 63 | 110 / 272 | 702 | | | 14.3 | clean |
| 5 | 2,500, ITCH | 30 | 37 | 109 / 175 | 703 | 45% | 1.9 / 10.2 | 25.3 | |
| 5 | 2,500, none slow | 30 | 11 | 107 / 135 | 109 | 42% | | 5.2 | |
| 5 | 2,500 | 30 | 4 | 107 / 130 | 657 | 43% | | 4.1 | |

The five violations that the failed frozen-tier check printed are of a stalled subscriber that resumed while no relay ran. The
benchmark has had no stalling subscribers since; see [feed-failover.md](feed-failover.md).

In the quiet 2,500-subscriber run of benchmark series 3, an entry was matched at the publisher 0.9 ms after its timestamp (p99 4), and a relay had
it after 11 ms (p99 18, maximum 32). Publishers took 44-56% of a core on average, actives and standbys together.

## Bursts of late books

The timeline of benchmark series 5 shows late books in bursts 1.45 s apart, in each of which the subscriber thread handles no update for 10 to 30 ms.
That is the time in which a partition fills a 64 MiB journal segment. The likely cause is the six replicas' background work for a new
segment on the shared CPUs. `perf sched` later confirmed it: the longest waits of the publisher, the relay and the subscriber threads,
6 to 13 ms each, were behind `journal-preallocator` and the C2 compilers.

The following runs had 9 CPUs of a machine at load averages of 25 to 65: one partition at 750,000/s, 4,000 symbols, one publisher, one
relay and 20 s. Each pair of rows ran alternately. Times are in ms.

| Change | Subscribers | Staleness p99 | ITCH p99 |
|---|---|---|---|
| None | 2,500 | 121, 120, 134 | 7.2, 7.9, 9.1 |
| **Nice 19 for compilers, preallocator, compressor and snapshotter** | 2,500 | 115, 114, 114 | 5.4, 5.5, 6.3 |
| None | 1,250 | 114, 114 | 4.0, 5.2 |
| `SCHED_IDLE` for nearly all threads but the loops | 1,250 | 113, 115 | 3.3, 3.5 |

Nice 19 was chosen for the threads that no request waits for, as an idle-class thread could be starved while it holds a lock. The
acknowledgements' p99 did not rise: 0.9 to 1.9 ms without it, and 0.6 to 0.8 with it. Nice 19 was starved in the same way, and
[is gone again](order-path-latency.md#priority-inversion).

The benchmark's ITCH readers also added delay. In one run they reported a maximum of 162 ms, while the publisher's own was under 25 ms.
They first recorded a value when the peak began, which suggests a recompilation. They now record from the start, in all rows above. The two
runs before that, with 1,250 subscribers and a profiler attached, had a p99 of 10.8 and 43.6 ms.

## 5,000 subscribers on one core

There the relay is saturated. It makes 48,000 writes and 16,000 reads a second, which take 54% and 8% of its time. Copying and encoding
books take 18%, and applying differences 6%. Slow readers are 30% of the subscribers and cause half of the reads.

| Change | Writes per second | Relay CPU | Staleness p50 | p99 |
|---|---|---|---|---|
| Nice 19 only | 45,000 and 47,700, with rounds missed | 96, 96% | 125, 116 | 151, 180 |
| While behind, skip every second round of a slow reader; no heartbeats without credit | 46,600 to 47,200 | 87, 91, 94% | 107, 108, 108 | 134, 145, 158 |
| **And do not answer its pongs with a write** | 43,700, 44,600 | 95, 90% | 109, 107 | 166, 151 |

The median shows that the relay kept up in these runs. The p99 is still a miss on this busy host, and the last step's gain shows only in the
writes. Dropping the heartbeats alone changed nothing measurable; the change stays because a subscriber whose pongs are lost now fails over.
Skipping two rounds of three raised the slow readers' catch-up from 755 to 902 ms. One late pong at first sufficed to count as slow, which
put healthy subscribers' p99.9 at 204 ms with 4,000 subscribers. With two in a row it was 155 ms (one run each), but the p99 was still 138.
The final code at 5,000 had 123 / 173 ms with the relay at 98%, so the host's load decides whether it keeps up.

With 1,250 subscribers, the share of one relay in `benchmarks/itch`, ITCH had a p99 of 4.3 and 4.4 ms. Readers that poll every 0.4 ms, to
spare the publisher their wake-ups, had 6.0 ms in a noisier run, and were not kept.

## Why catch-up takes 650 ms

Only the slow readers take that long. One with ten levels needs four reads of 500 bytes, 100 ms apart, for one image of its ten books,
after up to 280 ms of unread updates. So 400 ms is the floor of this format, and 250 ms would need differences per subscriber. Half the
window would save about 140 ms and double the pongs, on a relay that is already saturated. Not built.

# Draining a burst

**Problem.** After a late sync of 15 ms, 11,000 orders wait for a partition's matcher, and new orders are refused once the oldest has waited 5 ms. At 750,000 orders/s, a backup needed about 0.75 µs per order of a backlog,
so it gained on the arrivals only slowly.

## Where the time went

fb8cf2fe with one partition at 750,000 orders/s, four gateways and 16 CPUs of a busy EPYC guest. Timer samples of the event loops, in ns per order:

| | Backup | Primary |
|---|---|---|
| Unpacking; finding the symbol and the bucket | 37; 63 | 36; 69 |
| Prefetching: the loads; their addresses | 96; 59 | 99; 63 |
| Matching and encoding reports | 120 | 135 |
| The report log | 110 | 115 |
| Routing reports, copies and checksums | 80 | 57 |
| Receiving, limiting and packing orders | | 170 |
| Socket writes; reads; waking the journal writer | 139; 41; 16 | 168; 203; 20 |
| Polling, and the rest | 570 | 200 |

The fixes since c99d415 had added nothing: its journal replayed in 0.95 to 1.02 of its time, in one process, where identical builds differ by 4%.

**The limit.** On this machine an independent load that misses the caches costs 12 to 17 ns, and a dependent one 160. A process has about 5 MB of the third-level cache. An order of the surge touches some 6 cold lines in the
books and 3 for its reports, so memory needs 130 ns. Java has no prefetch instruction, so that adds to the computing, about 200 ns, instead of overlapping it.

## Each change

A temporary probe stopped all replicas from applying for 8 ms in every 100, and timed the drain. The variants alternated in one run, with 41 to 43 drains each. The figures are those of the two backups.

| | Drain, ms | ns per order |
|---|---|---|
| One slice per iteration, reports logged at once | 7.3, 7.7 | 701, 692 |
| A backup applies a quarter of its backlog per iteration, 8 to 32 KiB | 6.0, 5.4 | 628, 583 |
| Instead, reports are logged after the burst | 6.0, 5.5 | 609, 578 |
| **Both** | **5.2, 4.9** | **566, 527** |

- **Longer iterations.** Each iteration ends with a write to each gateway, of about 8 µs. Backups now follow the rule of a [primary that sends reports](primary-backlog.md). Four fixed slices had failed the start of an overload there; a part of the backlog passes.
- **Logging later.** No reply waits for the output log. The cache of live frames already had every report, so it is also the log's queue, at no further copy before the reply. An iteration that applies nothing logs 256 reports.
  A reader of the log's index, or a snapshot, first logs all. The queue holds 18,000 reports, so a lasting overload runs at the old speed. A replica that sends no reports defers none.
- **Symbols.** The lookup compared the symbol in the book's record, and that load, in a loop of 45 instructions with a dependent branch, was 6% of the replay. A slot now has a tag, the prefetcher loads the books and sessions in short loops,
  and the symbol is verified when the request is applied. The replay takes 0.93 to 0.97 of the time, in publishers and snapshots too.
- **Expired orders** no longer touch a book. In a replay, one costs 105 to 118 ns instead of 179 to 212, of which about 40 are for the log. An accepted order costs about 370.
- **Routing.** Sessions with the same gateways share one array, so a run of reports costs a comparison each and one copy. Each report had read its session's own array, which was usually a cache miss.

All rows of the table have the last three changes. Routing was not timed alone; its samples fell from 40 to 13 ns per order.

Longer iterations could delay a backup's appends in steady trading. Switched every 250 ms within one run, they did not. Medians of the periods' p50 / p99 in a partition, as gateways measure it, in µs:

| Before | **Now** | Without the minimum of 8 KiB | That, with slices of 1 KiB |
|---|---|---|---|
| 836 / 1,782 | **790 / 1,847** | 809 / 1,651 | 799 / 1,802 |

Against c99d415, the workloads of `benchmarks/matcher` take 0.96 to 1.00 of the time with 1,000 orders, 0.71 to 0.73 with 2 million in one book, and 0.97 to 0.99 in 2,000 books. The builds alternated on one thread.

**Packing** took 62 to 72 ns per order in a loop of its own, and takes 30 to 37. The disassembly had 450 instructions: a sign extension for each `int` offset, and ten per integer to compute its length. Reading the order in place with one
bounds check gave a fifth; `long` offsets and a table of lengths gave the rest.

One session at 1.5 million orders/s, where each replica has a matcher thread, was too noisy on this host to compare: in alternated, unchecked runs of 8 s, this build refused 3,668 and 282,775 orders in two runs and 1.1 and 14% in two more; c99d415 refused 656,448 and 0 orders, and 1.2%.
Where the causes were counted, the gateway made most of the refusals.

## What did not gain

**Prefetching unsaved entries** during their sync changes no state, and lets the matcher skip its own prefetching. In a replay that defers the log, in ns per order:

| Burst | Applying | Applying after a prefetch | That prefetch |
|---|---|---|---|
| 12 KiB, or 700 orders | 255, 308, 262 | 183, 221, 187 | 136, 170, 142 |
| 32 KiB | 267, 308, 261 | 203, 248, 210 | 135, 170, 140 |
| 128 KiB | 253, 304, 254 | 283, 386, 309 | 131, 165, 136 |

The second-level cache holds only about 2,000 orders' lines, so a real backlog gains nothing. A usual sync's replies would be 28 µs earlier on average, about 1% of the latency, for a quarter more CPU time. It was not kept.

Ratios to the replay's time, in three rounds:

| Variant | Ratio |
|---|---|
| An order index for 300,000 orders instead of the reserved 2 million, so that it fits the cache | 0.99 to 1.00 |
| Batches of 32 requests; of 192 | 0.99 to 1.01; 0.97 to 0.98 |
| Batches of 128; of 256, later | 0.99 to 1.01; 0.97 to 0.99 |
| Prefetch the sessions and the book object of a trade | 1.01 to 1.04 |
| A bound: no lists of a session's orders | 0.89 to 0.93 |
| A bound: no report log | 0.76 to 0.79 |

Reading a gateway's link in 16 KiB instead of 4 would save 10 of 40 ns per order, by a test of loopback sockets in C. It was not built.

## What stands in the way

A backlog now drains at 1.8 million orders/s, which is 2.4 times the surge's rate, and short of several times. The 545 ns are about 120 of cache misses, 250 of unpacking, addresses and matching, 70 of copies and routing, and 100 of sockets.

- **A live order costs more than a replayed one** mostly in its misses. The same replay takes 300 to 480 ns on this host within minutes, so other guests' use of the shared cache and of sibling threads is the likely cause. Huge pages cover 91% of a replica's memory, and
  only a fifth of the orders are in entries of under 64.
- **The primary** answers no gateway in steady trading, and already [gives way to sequencing](sequencing-first.md). It has no idle time, because it reads whenever it can; half of a read's cost is the TCP acknowledgement that the read sends.
  Its backlog of 8 ms takes 11 to 15 ms to drain, but nothing waits for that.
- **A second thread** for the matcher divides the work of a backlog, but the surge on 32 cores has no CPUs for it.

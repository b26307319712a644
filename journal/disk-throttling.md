# A long peak, and a disk that slows down

**Problem.** A surge of 20 s refused 0.03% of its orders, and one with 35 s of peak 2 to 3%. [Snapshots were suspected](disk-bottleneck.md#snapshots-in-a-long-peak).

**Cause.** Every 30 to 35 s, the virtual disk slows down for 6 to 17 s. It then takes 240 to 380 MB/s of the 520 that the surge offers, and syncs take up to 15 ms at p99. The period is that of Linux's writeback of dirty pages,
so the host's page cache is the likely reason. That cannot be observed from a guest.

**Decision.** While the journal's syncs are delayed, the output log stays in memory. Snapshots are unchanged. [A later entry](deferred-writes.md) defers it throughout a surge.

## Snapshots are not the cause

`benchmarks/surge-costs` on 32 EPYC cores, unchecked, with the disk's counters and the refusals sampled every 2 to 4 s. No run lost more than 0.1 cores to steal.

| Run | Busy, % | While orders were refused: from, MB/s, ms per write | Otherwise |
|---|---|---|---|
| 48 s, default | 3.2 | 25 s, 384, 0.92. The snapshots began 8 s later, and refused nothing | 520, 0.20 |
| 48 s, no snapshots, 7 gateways | 8.6 | 31 s, 322 to 379, 0.75 to 1.7 | 515, 0.20 |
| 24 s, a snapshot per 100 MB, histories in memory | 0.017 | Never, with 2.1 cores of snapshotters | 420, 0.20 |

So deferring or serializing snapshots was not built: it would lengthen restarts and gain nothing.

## Deferring the output log

The output log is 204 of the 520 MB/s, and nothing waits for it but a snapshot or an order inquiry.

- `GrowableCache` replaces its ring of 16 MiB with chunks of 1 MiB, up to 512 MiB, which is 15 s of a replica's surge. Replays read them like any cached record. A worker allocates and frees them.
- `OutputPacer` stops the writes while the smoothed sync latency is 2.5 ms above its minimum, and then drains the backlog at 1.5 times the log's growth. A disk that is always slow raises the minimum, so nothing is deferred there.
- A crash loses nothing more: a start derives the output after the snapshot again, and a snapshot waits for its output.

| Runs of 55 s, 7 gateways | Steal | Busy, % | Largest backlog, MB | Thousands refused per second on the slow disk |
|---|---|---|---|---|
| Threshold 1.2 ms | 0.3 | 10.1 | 521, before the disk slowed down | 235 to 470, for 15 s |
| **2.5 ms** | 0.07 | 1.1 | 136 | 26, 94, 196 and 14, in samples of 2 s |

A low threshold spends the memory on ordinary noise. At a steal of 3.6 cores, so does 2.5 ms.

**Not built.** A limit on the writer's share of time, as for the zeros, would always defer on a slow disk. Buffered writes would need no cache, but the kernel would write them back in one burst.

## What remains of it

With that, eight gateways and [smaller histories](benchmark-audit.md), 430 MB/s were offered, and 55 s refused 0.93%. The slow period was 6 s long. In its worst 2 s, 215,000 orders a second were refused, although only 220 MB/s were written, none of it output.
Most had the cause `stall`. Once a sync is 30 ms late, orders miss their deadline, so deferring more cannot help: the three replicas share this disk.

One checked `benchmarks/surge` of 30 s then refused 0.33%, with a p50 of 4.0 ms and a p99 of 13.9, on a host that withheld 27 core-seconds from the whole run. Its last second of peak had 49,000 of the 115,000 refusals.
On the same machine, without steal, the floor had 1.67 and 3.2 ms in 8 s. In 35 s with 300 MB/s of other writes it had 1.93 and 10.3, and 18 at p99.9.

## Gateways, and zeroed segments

One machine, runs of 16 s unless noted, unchecked. The generator assigns sessions [as the last release did](benchmark-audit.md), which loads the busiest of six gateways with 364,000 messages/s. Times are in ms.

| Gateways | Steal | p50 / p99 | Busy, % | Backups' `sync`, p50 | With 3% withheld: p50 / p99, busy |
|---|---|---|---|---|---|
| 6, another machine, 20 s | 0.02 | | | | 4.0 / infinite, 1.17 |
| 7 | 1.0 | 4.1 / 12.0 | 0.11 | 1.40 | |
| 7 | 0.7 | 2.9 / infinite | 1.6 | 0.98 | 3.2 / 21.6, 0.68 |
| 7, segments zeroed before the run | 0.07 | 2.6 / 8.3 | 0.068 | 0.96 | |
| **8** | 0.06 | 2.6 / 6.9 | 0.014 | 0.95 | 3.1 / 19.6, 0.50 |
| 8, another machine, 20 s | 0.02 | 2.7 / 6.3 | 0.031 | 1.07 | |
| 8, segments zeroed before the run | 1.2 | 4.2 / 12.4 | 0.15 | 1.50 | |

The runs with 3% withheld had a steal under 0.05. **Eight gateways are the default again.** With fewer, the busiest one drains a backlog too slowly, and `gateway/socket` is the largest cause of refusals. They cost 28 cores instead of 24.

**A wrong guess.** On a contended disk, a C probe's syncs of written space took 35 to 45% less time than those of sparse space. In the surge, zeroed segments changed neither the syncs nor the 26,000 write requests per second.

## What stands in the way of the median

With eight gateways, the p50 of 2.63 ms is 0.56 between members and gateways, 0.19 in a gateway, 1.25 until the primary knows that an entry is saved, and 0.63 for the links and for applying a sync's entries. The floor has about 1.5.

- A sync shares one serial disk with 300 MB/s of other writes. With as many, the floor's own p50 rose by 0.26 ms.
- A report takes 36 bytes, and the trade log adds 4. A sample of their fields suggests 24 for both with a predictive codec, or 80 MB/s less. Omitting all 204 MB/s [gained 0.3 to 0.5 ms](disk-bottleneck.md#variants), so that would not close the gap. It needs a second stored format, and was not built.
- Applying entries before they are saved would hide about 0.3 ms, and the burst after a late sync. But each truncation would then need a rebuild from the snapshot. It was not built.

## Open blocks in native memory

Each session's unfinished block of reports was a byte array that doubled up to 8 KiB, so a young collection copied those of all sessions. They are now in `NativeMemory`. `benchmarks/replay` gives the same state hash and output length,
at 495 to 536 ns per order against 506 to 551, with both builds running at once.

With 10,000 sessions and 1.4 million requests, the first young collection kept 24 MB instead of 43, and took 30 ms of CPU time instead of 50. That is one run each, on a crowded machine. **The pause is shorter, not gone:** without any login, the same cluster's
first young collection left 31 MB on the heap and took 25 ms on a quiet machine. What survives there was not identified.

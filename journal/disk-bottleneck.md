# The surge's median is its disk

**Problem.** The full surge had a p50 of 4.5 to 6.6 ms, and its C floor 1.5 to 1.9. Syncs took twice as long as the floor's, and [earlier changes](direct-appends.md) to the journal's writes had not moved them.

**Decision.** Write fewer bytes, and keep fewer cores busy: ITCH files are compressed in a surge too, the zeros of the next segment yield to a busy disk, and 32 cores get six gateways instead of eight.
The generator also kept its histories in memory for a while, and so in the later runs below. That made the benchmark easier, and was [reverted](benchmark-audit.md).

## Method

Temporary counters in shared memory timed each entry from its timestamp, and a script switched the variant in all processes every 0.35 s, so that the variants of one table share their host's noise. Runs had 1.5 million messages/s on
32 EPYC cores for 22 to 40 s, unchecked. Times are medians in ms; *saved* is an entry's age when a backup knows that it is saved. *Steal* is the cores that the hypervisor withheld. Different runs compare only at similar steal.

## Where the time went

The default cluster with six gateways, before these changes, in the first seconds of a run without steal:

| Stage | ms | What it waits for |
|---|---|---|
| Member to gateway and back | 0.92 | [Socket calls](edge-latency.md) |
| Gateway, link and the primary's socket | 0.54 | The primary's iteration of 0.27 |
| Primary to backup | 0.10 | The backup's slice |
| Until saved | 1.18 | The sync in progress, a write of 0.26, and an `fdatasync` of 0.52 |
| Until applied | 0.33 | The entries of the same sync, at 600 ns per order |
| All | 3.08 | The floor had 1.54 |

A block trace shows the virtual disk as one serial server. A flush is cheap, and a write of new blocks runs at about 1 GB/s. A sync is two or three requests in sequence: the pages, often the inode's block, and the flush. Each waits behind the other writes.
The surge offered about 200 MB/s of output logs, 130 of journals, 105 of histories, 85 of ITCH files and 85 of zeros. After 20 to 35 s the host throttled the disk to about 400 MB/s:
it was then 94 to 97% busy, each request took 2 to 5 ms, and up to 43% of the orders were refused.

## Variants

| Within one run | Run 1, steal 1.8: saved, p50 | Run 2, steal 1.2: saved, p50 |
|---|---|---|
| Unchanged | 2.95, 6.4 | 1.93, 4.9 |
| **No output log, ITCH or history writes** (an upper bound) | **1.67, 4.1** | **1.41, 4.3** |
| Those writes in pieces of 64 KiB instead of 128 to 512 | 4.13, 8.7 | 2.69, 5.9 |
| In pieces of 32 KiB | 4.00, 8.0 | |
| 64 KiB, and journal writers under `SCHED_FIFO` | 3.21, 6.2 | 3.08, 6.7 |
| 64 KiB, and the CPU of the disk's interrupts reserved for them | 3.74, 7.5 | 2.56, 6.2 |

In other runs, omitting only the output log took *saved* from 2.56 to 2.06, 2.42 to 1.93 and 1.47 to 1.21. A primary that syncs every 2 ms made it 2.42 instead of 2.06, and 2.82 instead of 3.08.

**A wrong guess.** Queueing theory predicted a fifth of the wait with small pieces. But each request has a fixed cost too, and the disk had no time left for it.

| Change | MB/s saved | Its cost |
|---|---|---|
| ITCH at zstd level -1 instead of -1,000 | 44 of 85 | 0.3 cores for four publishers |
| The zeros get at most 1/32 of a thread's time in a surge | 73 of 85, in one trace | A sync of sparse space writes metadata. A disk that takes under 145 µs for 64 KiB still gets all zeros |
| Histories in memory until the run ends | 105 | The generator's memory |

Their gains in latency were not resolved singly: the run that switched them lost 6 to 8 cores to steal.

Not built: a report codec that predicts each field would save an estimated 75 MB/s, but needs a second stored format. Keeping a whole surge's output in memory would help only this benchmark: a replica on its own machine writes 60 MB/s.

## More threads, or fewer

| Within one run, six gateways | p50 | Saved | Saved to applied | Busy, % | Cores | Steal |
|---|---|---|---|---|---|---|
| A matcher thread for each replica | 5.11 | 2.16 | 0.66 | 0.32 | 28 | 0.9 |
| The same, sleeping after 10 µs | 4.59 | 1.93 | 0.63 | 0.005 | 26 | 0.9 |
| Only for the primaries | 4.59 | 1.67 | 0.75 | 0.001 | 26 | 0.4 |
| **None** | **4.33** | **1.54** | **0.52** | **0** | **24** | **0.2** |

Each further busy core draws steal, and slows the hypervisor's disk thread. With eight gateways, a thread for the primaries gave 4.59 against 4.13. Before [applying became cheaper](apply-cost.md), the primaries were saturated, and the
threads had cut the refusals from 14% to 0.14%.

Three partitions with six gateways had a p50 of 3.9 and 0.02% busy replies on 29 cores, at a steal of 0.2; two had 3.1 and none on 24, without steal. Loops that sleep at once saved 1 to 2 cores, and added 0.1 to 1 ms.
Without pinning, the steal rose to 4.8 cores, and a third of the orders were refused.

A trial with three partitions and eight gateways refused 20%, for another reason: its six publishers were counted as six CPUs, so the plan no longer fitted, and nothing was pinned or warmed up. Publishers now count as four at most.

## What stands in the way

The default cluster after these changes, unchecked, with 379 MB/s written. Times are p50 / p99 in ms.

| Run | Steal | Latency | Saved | Busy, % | Cores |
|---|---|---|---|---|---|
| The floor | 0.7 | 2.0 / 4.7 | | 0 | 22.5 |
| The surge | 0.2 | 3.3 / 10 | 1.21 | 0.11 | 25 |
| The surge, by `benchmarks/surge-costs` | 0.7 | 4.4 / 14 | | 0.28 | 24 |
| The surge | 1.8 | 5.1 / 16 | 2.06 | 0.3 | 24 |
| The floor, 3% withheld | 0.6 | 2.4 / 14 | | 0 | 23 |
| The surge, 3% withheld | 0.2 | 4.6 / infinite | 1.74 | 1.2 | 25 |
| The same, by `benchmarks/surge-costs` | 1.7 | 7.2 / infinite | | 3.1 | 24 |

- **A sync still takes 0.68 ms, against the floor's 0.45 to 0.5.** In a trace, its write takes 0.15, the wait for another flush 0.11, its own flush 0.11, and waking the writer 0.17. The disk is 87% busy, with 207 MB/s of output logs.
  Without them, *saved* fell from 2.06 to 1.67. Writing them in batches of 512 KiB, real-time writers, and one or three CPUs reserved for the writers gained nothing. Unlimited zeros raised *saved* from 2.06 to 2.82.
- **Applying costs 600 to 690 ns per order in the running cluster,** against the floor's assumed 400. Backups are 75% busy, and primaries and gateways over 95%, so each iteration is long and a backlog drains slowly.
- **A long peak is not flat.** In 50 s of peak, the p50 was 4.0 to 4.9 ms until the first snapshots began, after about 20 s. The next 12 s refused 12 and 31%, and the rest 0.1 to 1.2%, at 5.6 to 7.5 ms. Snapshots replay the journal, on 1.4 cores and from the same disk,
  and the host may have begun to throttle it. Deferring them would lengthen a restart by a quarter of the peak's duration. A snapshot of a backup's live state would avoid the replay.

## Snapshots in a long peak

`benchmarks/surge-costs 1500000 50`, unchecked. The peak lasts from 10 to 45 s. The gateways' refusals and the machine's disk traffic were sampled every 3 s. The first four runs shared a machine, and the last two another.
*Paced* is the commit "Pace a snapshot's replay to the journal's growth in a surge": the replay runs at 1.25 times the journal's growth. *None* sets `snapshot_interval_bytes` to 100 GB.

| Snapshots | Steal | p50 / p99, ms | Busy, % | Thousands refused per second, in the four samples from 32 to 44 s | MB/s written in them | Snapshotters' cores, mean of the peak |
|---|---|---|---|---|---|---|
| Default | 0.42 | 4.2 / infinite | 2.8 | 0, 43, 150, 112 | 403, 372, 311, 280 | 0.29 |
| Paced | 0.13 | 3.4 / 8.4 | 0.007 | 0, 0, 0, 0 | 424, 419, 413, 414 | 0.31 |
| None | 0.01 | 3.1 / 7.6 | 0.013 | 0, 0, 0, 0 | 410, 425, 415, 414 | 0 |
| Default | 0.02 | 3.3 / infinite | 2.1 | 87, 134, 0, 1 | 328, 335, 425, 397 | 0.36 |
| Paced | 3.08 | 8.0 / infinite | 4.1 | 11, 58, 6, 0, after 31 to 85 from 10 s on | 370, 349, 363, 208 | 0.22 |
| Paced | 0.55 | 3.9 / infinite | 4.8 | 33, 144, 234, 1 | 334, 297, 317, 330 | 0.23 |

**The cause is not established, and the pacing was reverted:** one paced run was clean, one had the same refusals as the default, and one lost three cores to steal throughout.

- **A wrong guess:** that all six replicas replay at once. Their intervals differ by a quarter, and only the two primaries' snapshotters used measurable CPU time in the peak. They read 27 to 77 MB/s together from about 35 s, paced or not.
- **For snapshots as the cause:** the run without them wrote 410 to 428 MB/s until the end, and refused almost nothing. That is one run.
- **Against:** in the fourth and sixth runs, refusals began and writes fell to 330 MB/s while reads were still at most 2 MB/s. In the fourth, the refusals then ended during the replay. Three to five cores were idle meanwhile,
  and most of the primaries' refusals had the cause `stall`. That also fits a throttled disk.

[It was the disk.](disk-throttling.md)

# Deferred writes

**Problem.** In the full surge, one serial disk took 402 MB/s, of which the journals were 104. The output logs (186) and the ITCH files (40) can be derived again, but [each sync waited behind them](disk-bottleneck.md), and a long peak [ran into the disk's throttling](disk-throttling.md).

**Decision.** A surge keeps both in memory, within a budget, and writes them slowly afterwards. A peak of 120 s then refused 0.01 to 0.04% instead of 0.75%.

## Options

The least traffic is the journals, their zeros and the generator's histories: about 280 MB/s. MB/s are for the whole default cluster on one machine.

| Option | MB/s saved | Outcome |
|---|---|---|
| Defer only while syncs are late, as before | 186, once it is too late | Kept for what exceeds the budget. The disk has taken all of the previous 30 s by then |
| **Defer throughout a surge** | 226, within the budget | Chosen. It also postpones the snapshots' replays and ITCH's compression (0.6 cores), without a rule of their own |
| **[A shorter encoding](report-encoding.md)** | 54, for any length | Chosen too |
| Drop the output, and derive it after the peak | 186, for any length | Not built. A member's replay from the gap would wait for a matcher to replay the peak, 30 s for one of 120 |
| One replica writes, and the others fetch from it later | 124, for any length | Not built. Two replicas would lack their history, and so [not be ready](full-copies.md), throughout a peak |
| Larger requests | 0 | [Tried before](disk-bottleneck.md#what-stands-in-the-way), without a gain |

## Design

- **The budget** is 1/32 of the memory that `max_open_orders` leaves, since ten such processes may share a machine, and at most 4 GiB, since snapshots wait. At 750,000 messages/s in a partition, a GiB lasts 46 s. A machine without spare memory defers nothing.
- **Readers get deferred records from memory.** An inquiry or export used to force them out, which would now be gigabytes in the middle of a peak. A worker copies from the cache while the loop may be recycling it. Each record's position and checksum reveal that, and the repeated read finds the file.
- **Snapshots have a queue of targets.** With a single one, each would be chosen only after the previous had waited for its output, and the newest could be two budgets old.
- **The backlog drains at 20 MB/s** per process, because ten at full speed would saturate the disk while orders still arrive. A log that has stopped growing drains at 200, so that an ended day's files are complete.

## Measurements

32 EPYC cores with 128 GiB, unchecked. `benchmarks/surge-costs 1500000 25` alternated three times, with the shorter encoding in the new build. Only one pair had a quiet host. Times are in ms.

| Build | Steal | MB/s | Backups' sync, p50 | p50 | Busy, % | Cores |
|---|---|---|---|---|---|---|
| Before | 0.02 | 441 | 0.99 | 2.80 | 0.050 | 27.3 |
| **After** | 0.02 | 197 | 0.79 | 2.54 | 0.057 | 26.8 |
| Before | 3.8, 8.9 | 247, 194 | 2.5, 5.1 | 9.0, infinite | 10, 53 | |
| After | 0.5, 1.4 | 194, 178 | 0.80, 0.91 | 2.6, 3.5 | 1.0, 3.4 | |

`benchmarks/surge 1500000 172` has a peak of 120 s. These runs were of one later build, with temporary switches. *Few zeros* gives them 1/32 of a thread's time instead of [a quarter](sync-latency.md). The disk's figures are ranges over the peak's intervals of 10 s.

| Run | Variant | Steal | MB/s | µs per write | p50 / p99 | Busy, % |
|---|---|---|---|---|---|---|
| 3 | No budget, few zeros | 0.01 | 322-503 | 151-365 | 3.19 / 27.9 | 0.75 |
| 5 | Few zeros | 0.01 | 255-288 | 90-123 | 2.34 / 5.24 | 0.022 |
| 4 | **Default** | 0.01 | 275-290 | 112-133 | 2.33 / 5.47 | **0.042** |
| 6 | **Default** | 0.01 | 278-295 | 112-132 | 1.99 / 4.71 | **0.010** |
| 2 | Few zeros | 3 to 6 for the first 90 s | 147-270 | 106-452 | 5.52 / infinite | 10 |
| 1 | Default | Over 8 | | | | Stopped after 330 s, without output |

Without the budget, the disk slowed down three times, 30 to 40 s apart, and those intervals had 99% of the refusals. With it, the disk never did. The first two runs lost their CPUs to the host, the second already before its peak.
They were also the first to touch the guest's memory, so that cost is not separated. In the first 10 s after the peak the disk took 450 to 500 MB/s, compression included, and no order was refused.

Two checked runs at 600,000/s on one partition, with a drop copy, were clean. One killed the primary. The other had a budget of 100 MB, and emptied a backup.

## Costs

- **Memory:** about 23 MB per second of peak in each replica and publisher, or 32 GB on that machine after 120 s. `malloc` may keep it for the next peak.
- **Restarts.** The newest snapshot is older by the deferred output. At the replay's 0.35 µs per order, a crash at the end of a peak of 120 s adds about 30 s. Publishers that restart then begin from that snapshot too. This is computed, not measured.
- **A longer peak** writes 130 MB/s of output and 40 of ITCH again after 180 s, and takes snapshots. That was not run at full size.

## Feed staleness

Its p99 had been [worse than 0.4.0's](release-figures.md#after-the-first-fixes-of-050) in three pairs. No regression of the product was found.

- The measured commit did not have the suspected fix of bug 784 yet.
- Under 0.4.0's generator, half the surge had a p99 of 135 ms with 0.4.0 and 123 with this release, and 129 with this release's generator. That is one run each, and none was at full size.
- Probes recorded each late book, each pause or lag of a relay, and the pauses of the generator's thread. On a quiet host, nearly all books over 200 ms fell into two instants 16 s apart, with no pause or lag in a relay.
  That is the spacing of the two samplings of `benchmarks/surge-costs`, whose 23 `curl` processes compete with the one pinned thread of all healthy subscribers. One late round is 0.6% of such a run, so those instants are its p99.
- The long runs above take no samples. Without steal they had 116 to 123 ms, and 230 without the budget, when the output's writers, ITCH's compression and the snapshots used the shared CPUs too.

So the likely cause is contention for those CPUs: since 0.4.0, two more gateways and their sending threads take four of them, and the generator writes its histories during the run.

A profile of publishers and relays at half the surge is flat. Over half of a publisher's loop is the matcher, polling the books a seventh, and the links to its children less than a tenth. Only ITCH's compression was large enough to remove.

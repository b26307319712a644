# From sequenced to saved

**Problem.** In the surge, the `sync` stage took 1.1 to 1.4 ms at the median, and with its files in memory the product matched its C floor. Earlier changes to the
[writes](direct-appends.md) and the [CPUs](cpu-plan.md) had gained nothing, because the derived writes and each other masked them.

**Decision.** Keep the thread and its two system calls. Write the zeros in a surge too, and reserve CPUs for the journal writers and the disk's interrupt.

The stage is not one sync: it includes the wait for the sync in progress, so it is 1.5 times the floor's figure of 0.32 to 0.4 ms at best.

## A trace

Block and scheduler tracepoints, for 0.27 s of two partitions at 1.5 million messages/s on 16 CPUs, without derived writes and on zeroed segments. Means per sync, in µs:

| Write | Inode write | Flush | Waiting for a CPU | Running | Sum |
|---|---|---|---|---|---|
| 63 | 7 | 130 | 91 | 44 | 335 |

- The flush itself takes 54 µs. The rest is the wait for the one in progress, and for the kernel worker that issues the next. That worker runs on the CPU of the disk's one interrupt, the last.
  **The plan had pinned a publisher or a subscriber thread there.**
- A wake-up takes 23 µs on a halted virtual CPU, and 77 behind another event loop.
- 8% of the syncs also write the inode, for the modification time of each timer tick. A process cannot turn that off.
- `saved-record`, `journal-record` and `external-record` each write one sector to the page cache 100 times a second, and sync twice. That is 6 of about 5,000 flushes. They are unchanged.

## A probe

Six C threads append 17 MB/s each on the same disk, while polling threads time each position until it is synced. Medians of four alternated runs of 0.4 s, in µs. The rows with * are from another series of three, whose first row had 579.

| Writers | Space | p50 | p99 |
|---|---|---|---|
| One CPU each, as in the floor | written | 577 | 1,725 |
| The same with `O_DSYNC`* | written | 575 | 1,728 |
| The same, with a second thread that syncs while the first writes* | written | 670 | 2,210 |
| On their event loops' CPUs* | written | 457 | 4,267 |
| All on one idle CPU | written | 411 | 1,339 |
| All on the interrupt's CPU | written | 395 | 1,077 |
| None: the loop submits with Linux AIO and `RWF_DSYNC`, and polls the ring | written | 392 | 1,054 |
| On the interrupt's CPU, and primaries sync every 2 ms (until two of three have synced) | written | 407 | 1,295 |
| On the interrupt's CPU | sparse | 789 | 1,710 |
| The same, beside 102 MB/s of zeros in requests of 64, 128, 256 and 512 KiB | written | 446, 431, 419, 426 | 1,020 to 1,470 |
| One writer: on an idle CPU, on the interrupt's, with AIO | written | 262, 178, 203 | 620, 339, 493 |

- **Sparse space doubles a sync, and the zeros that prevent it add 6%.** `fallocate` was as slow as a hole. A reserve of segments could gain only those 6%, for gigabytes per replica.
- **A wrong guess:** that each writer needs a CPU. Six on one are faster, since that CPU never halts.
- **AIO gains nothing over that.** Without FUA, a kernel worker issues the flush and sleeps as the writer does. `io_submit` can also block the event loop on a stalled disk.
- A second request in flight only lengthens the queue of a serial device.

## In the surge

32 cores, 28 s, unchecked. The zeros alternated between runs, and a script switched the rest every 0.35 s within a run. Cells are the backups' `sync` p50 / p99 in µs, for the first two of three pairs of runs.
The third pair does not compare: its run with the old zeros lost 2.8 cores to steal, and the others at most 0.7.

| Derived writes | CPUs | Zeros: 64 KiB, 1/32 of the time | 256 KiB, 1/8 of the time |
|---|---|---|---|
| Yes | Shared | 1,548 / 4,038; 2,036 / 5,914 | 1,051 / 2,727; 1,300 / 3,870 |
| No | Shared | 831 / 3,227; 1,218 / 3,788 | 816 / 2,502; 942 / 3,895 |
| No | One for both | 814 / 3,715; 977 / 3,776 | 751 / 2,523; 910 / 4,284 |
| No | Two for both | 683 / 2,543; 1,349 / 3,878 | 678 / 1,933; 929 / 3,903 |
| No | **One for the writers, one for the interrupt** | 1,082 / 2,908; 1,342 / 3,897 | **538 / 1,490; 663 / 2,689** |

Neither change gains much alone, which is why they had seemed useless. Together they took the gateways' `order` p50 from 2,017 to 1,406 µs, and from 2,746 to 1,981.
Unlike the probe's, these six writers need a second CPU. With three, at half the surge, one CPU for both took `sync` from 580 to 477 and from 788 to 682 µs.

The zeros still lagged in some slices, since their share of time includes the wait for a shared CPU. They now get a quarter, and yield only when 256 KiB take about 4 ms.

**Costs.** The surge writes about 95 MB/s more, and publishers, relays and compilers share 8 CPUs instead of 10. Separate machines were not measured.

## Segment boundaries

All three replicas cross a boundary with the same entry, every 3.8 s. At half the surge that write and sync took 3.6 to 4.1 ms, and the first time 7.8 and 11.1, with the three writers on one CPU.
A trace of system calls showed 0.7 ms of cold code in each, half of it `Files.getFileStore` reading the mount table. The first time, each also linked lambdas for about 2 ms, since the warm-up had reached no boundary.

An empty direct write now tests the block size, and the constructor links the tasks. Four boundaries of one run took 2.1 to 2.6 ms, the first included. Opening the next file in the background would save an estimated 0.6 ms more,
but a handle that is opened early can outlive its name, so it was not built.

## What remains

Temporary counters took each entry's age in the backups, in µs since its timestamp. The full surge without derived writes, 28 s, unchecked and without steal, with variants switched every 0.35 s. Each cell is the median of three runs.
Over all variants, the runs' cancels had a p50 of 1.9 to 2.0 ms and a p99 of 4.4 to 5.3, and 0.084, 0.002 and 0.002% were busy.

| Variant | Received | Write starts | Written | Synced | Known as saved | Applied |
|---|---|---|---|---|---|---|
| **As chosen** | 55 | 275 | 455 | 705 | 785 | 905 |
| Its p99 | 295 | 1,115 | 1,355 | 1,835 | 1,745 | 1,925 |
| A second CPU for the writers | 55 | 285 | 455 | 755 | 815 | 935 |
| Writers on any CPU that is not dedicated | 50 | 310 | 520 | 795 | 885 | 1,015 |
| A polling thread keeps the interrupt's CPU from halting | 55 | 265 | 445 | 685 | 745 | 865 |
| Backups apply slices of 1 KiB instead of 4 | 55 | 275 | 455 | 705 | 775 | 885 |
| Entries and acknowledgements bypass the flush policy | 55 | 295 | 475 | 715 | 795 | 925 |
| As chosen, at half the surge on 16 CPUs (one run) | 35 | 145 | 245 | 355 | 375 | 455 |
| The same, and the primary pauses for 1 ms after each sync | 40 | 140 | 230 | 330 | 425 | 515 |

Polling gains 20 to 100 µs, which does not pay for a core. A write and its flush take 430 µs, where the floor's take 320 to 400, and an entry waits half as long for the sync in progress. Messages and event loops add 135.
A profile of the journal CPU is mostly notifications of the hypervisor, interrupts and context switches. What stands in the way is the device, which six replicas share, and which needs two round trips without FUA.

**A cost.** A pause of the writers' CPU stops every replica of the host, as before only one of the interrupt's CPU did. With 3% of the CPU time withheld, 1.0, 1.0 and 1.3% of the entries took over 8 ms to be saved,
against 0.7, 0.6 and 0.9% with writers that can move. Those had medians 90 to 155 µs higher. The gateways' `order` p99 was 10.8 to 11.1 ms against 10.2 to 11.7, so the pinning stays.

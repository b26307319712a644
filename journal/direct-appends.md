# Direct appends, and what a sync waits for

**Problem.** In the surge, fbc91875 needed 5.7 to 12.6 ms at the median to save an entry, on a host where the sync of a *skeleton*, a C program outside this repository with the same sockets and syncs but no logic, took 0.44 ms. It wrote the journal through the page cache,
and [left segments sparse](disk-writes.md) exactly in a surge. Most of that delay was a wait for a CPU, which [short time slices](cpu-plan.md) and the warm-up removed. This entry is about the rest.

## A probe

Six C threads each append 17 MB/s and sync continuously, on one virtio disk (ext4 without a journal, Linux 7.3). Two runs of 1.5 s. Times are of one write and its sync, in µs.

| Writes | Space | Other writes, MB/s | p50 | p99 | Cores |
|---|---|---|---|---|---|
| Buffered | sparse | 0 | 242, 273 | 498, 618 | 0.8 |
| Buffered | written | 0 | 131, 142 | 272, 375 | 1.2 |
| Direct | sparse | 0 | 208, 244 | 441, 607 | 0.6 |
| Direct | `fallocate` | 0 | 207, 283 | 406, 745 | 0.6 |
| Direct with `O_DSYNC` | written | 0 | 112, 131 | 230, 276 | 0.6 |
| Direct, then `fdatasync` | written | 0 | 119, 134 | 243, 411 | 0.6 |
| Buffered, as the product was | sparse | 170 | 318, 344 | 914, 825 | 0.75 |
| Direct | sparse | 170 | 252, 333 | 734, 915 | 0.6 |
| **Direct** | **written** | **270, with the zeros** | 167, 179 | 599, 652 | 0.5 |

So written space halves a sync even if its zeros are written at the same time, and direct I/O halves the CPU time. `O_DSYNC` is no faster than a separate call, so the write and the sync stay apart, as the
simulator and the handling of failed syncs need. Chunks of 32 to 256 KiB for the other writes were alike, 1 MiB doubled the p99, and the idle I/O class changed nothing.

## Design

- `DirectAppender` keeps the last partial page, and writes it again with the next batch. It never rewrites bytes that it has not appended itself: after a start, a truncation or a snapshot's installation, the rest of the
  first page is written buffered. Reading that page first would let a stale copy undo a later repair. A file system without direct I/O, or with larger blocks, gets buffered writes and the old rules.
- The zeros are paced: 64 KiB every 2 ms ([since changed](sync-latency.md)) while the journal grows, and faster only to stay ahead of it. All replicas start a segment with the same entry, so full speed would be three bursts at once.
- The output log is direct too, but its last partial page is buffered. **Padding it failed** twice: a full ring makes the event loop write later records, which a pending padded write then zeroed; and `wex journal verify`
  finds that log's end by the file's length.
- A batch that crosses a segment syncs both files at once ([bug 418](bugs/418-fix-orders-wait-past-two-syncs.md)). A snapshot syncs the output log on another thread than its writer, whose backlog had made a primary step down.
- The journal's thread runs its steps in one task. The three tasks per sync cost under a tenth of its CPU time, but were the largest source of a replica's garbage, at 0.4 MB/s.

## Each change in the surge

Commit c9e4e6e9 has a system property for each row. The full surge of ddaf9d58 on a quiet host with five saturated gateways, 15 s, unchecked, one run each unless there are two figures. The stages are p50 / p99 in ms, of the slowest node.
`sync` includes the wait for the sync in progress. The skeleton's p50 was 1.5 ms.

| Variant | `sync` of backups | `replication` |
|---|---|---|
| As chosen | 1.0 / 3.3, 0.95 / 2.3 | 1.3 / 3.4, 1.1 / 2.3 |
| Buffered and sparse | 0.94 / 2.4 | 1.16 / 2.3 |
| Direct and sparse | 0.93 / 2.3 | 1.1 / 2.2 |
| All segments zeroed before the run | 1.0 / 2.3 | 1.15 / 2.2 |
| The primary syncs every 2 ms | 0.86 / 2.3 | 1.25 / 2.4 |
| The last two together | 0.73 / 2.0, 0.79 / 2.4 | 1.13 / 2.2, 1.2 / 2.6 |

**On that host, none of them changes the time to save an entry.** Its syncs are four times slower than the probe's, and apparently wait for the hypervisor's flush, whatever the guest wrote. On the probe's host,
one noisy pair at half the surge had a `sync` of 0.21 / 3.8 buffered and 0.17 / 2.5 direct. Direct I/O stays for the probe's result, and because neither log then grows the page cache.

Two designs were dropped for lack of a gain:

- **A reserve of zeroed segments.** Minutes of peak are gigabytes per replica, which every new cluster would write first. Paced zeros last for any length of peak.
- **Fewer syncs by the primary.** The backups' syncs get faster, but an entry then needs the slower of the two. On separate machines it would also add a hop.

## Where the journal's thread runs

The six writers together wait 0.6 to 1.6 cores' worth for a CPU. A script changed their affinity every 0.8 s within one full surge, so that all variants shared its noise. The hypervisor withheld three cores,
and the skeleton's p50 was 9 ms. Medians of the slices' p50, in ms:

| Writers' CPUs | Their wait, cores | `sync` | `replication` | The gateways' `order` |
|---|---|---|---|---|
| **All shared ones** | 1.65 | 2.6 | 2.9 | 6.3 |
| Those without a publisher or relay | 1.5 | 2.4 | 2.8 | 6.0 |
| One shared CPU each | 0.7 | 2.6 | 3.1 | 6.5 |
| That of their own event loop, which they preempt | 0.2 | 1.9 | 2.5 | 6.5 |

The last looked promising, since a polling CPU needs no wake-up by the hypervisor. But the loops then wait instead: at half the surge on a quieter host, `order` rose from 0.9 to 1.2 ms.

## Fewer derived bytes

A message takes 18 bytes of journal and 44 of output log, of which 4 are the second copy of fills. zstd at level 1 makes them 28% and 30% smaller, at about 200 MB/s per core: a core for six replicas in the surge, to save 60 of
about 600 MB/s. A codec that predicts each field of a report would reach an estimated 24 to 28 bytes, but needs a second stored format. Neither was built, since removing the 84 MB/s of zeros had no visible effect.
The upper bound, a run without any output writes, fell on a host that withheld ten cores, and remains to be measured.

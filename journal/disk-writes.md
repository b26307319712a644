# Disk writes in a surge

The problem: one machine held 1.5M messages/s for about 30 s, until its disk saturated. All figures are from six CPUs of a shared
32-core guest (Linux 7.3, ext4 without a journal) whose disk other work used too. The cluster had one partition and one gateway,
unpinned, at 600,000 messages/s on a million resting orders. Latencies are therefore high, and only repeated differences count.
**The sustained run on 32 cores was not repeated here**, and no run saturated the disk on purpose.

## Bytes per message

From each thread's `/proc/PID/task/TID/io` over 19 million messages (1.3 million for the publisher):

| Source | Bytes | Writers in a default cluster | MB/s at 1.5M/s |
|---|---|---|---|
| Journal | 61 | 3 | 275 |
| Zeros for the next segment | 60 | 3 | 270 |
| Output log | 37 | 3 | 167 |
| Snapshots: 53 MB per GiB of journal, which they also read | 3 | 3 | 14 |
| ITCH log | 38 | each publisher of a partition | 57 each |
| The load generator's history | 60 | 1 | 90 |

After 32 segments, which is 48 s at the peak, compression used to start as well. It reads 98 bytes per message and replica and
writes 38. It now waits until a log's raw segments take a quarter as much as is free, which is about 1.4 GB on an 8 GiB disk.
That gain is computed, not measured.

The history uses direct I/O: `fincore` showed no cached page of 1.1 GB. The thread that evicted it did nothing, and is gone.

## The zeros

A C program first: three processes each append 6 kB at 45 MB/s and sync every 9 ms. Ranges over two to five runs:

| Next segment | Append p50, µs | p99 | max | Sync p50, ms | Least MiB on the device, for 768 appended |
|---|---|---|---|---|---|
| Zeros | 2.6-3.0 | 13-17 | 77-199 | 0.7-0.9 | 1,935 |
| Sparse | 8.9-9.5 | 55-63 | 670-1,653 | 1.0-1.7 | |
| Sparse, read forward into the cache | 6.1-6.9 | 100-128 | 436-2,064 | 1.0-1.2 | 783 |
| Sparse, read backward (no read-ahead) | 6.3-6.6 | 52-62 | 337-1,240 | 1.1-1.2 | 1,552 |
| `fallocate`, read forward | 5.6-6.2 | 92-108 | 327-852 | 0.8-1.3 | |
| `fallocate`, read backward | 6.0-6.1 | 44-50 | 853-1,943 | 1.1-1.4 | 782 |

The device column includes others' writes, so only its lowest values mean much. `fallocate` is no better than a sparse file.
50 µs seemed harmless, so the sparse version was built (the commit "Create journal segments as sparse files"). The cluster disagreed.
Runs of 10 s, alternating with the old code; a slow append is one over 0.5 ms, from JFR, summed over the replicas:

| Next segment | p99, ms | Slow appends |
|---|---|---|
| 64 MiB of zeros at once (before) | 4.2, 6.0, 7.6, 3.3, 6.4, 5.9, 4.3, 7.6, 8.6 | 7, 7, 12, 8, 6, 16, 6, 19, 14 |
| Sparse, read backward | 7.5, 10.2, 8.0 | 31, 27, 43 |
| Sparse, read forward | 12.2, 9.2, 6.5 | 49, 32, 25 |
| Sparse | 12.9, 3.8, 3.3 | 24, 27, 22 |
| Zeros, synced every 2 MiB | 3.4, 5.4, 4.1 | 11, 21, 10 |
| **Zeros, synced every 512 KiB** | 2.9, 3.4, 4.5; with the later changes 4.5, 8.5 | 4, 9, 5; 9, 23 |

The old code's bad seconds recurred about once per segment, and all replicas fill at the same instant. Small syncs spread that out.

So zeros are worth writing while the disk has bandwidth to spare, and not otherwise. The fill has one small write in flight, and stops
once the journal has used a quarter of the current segment; the rest stays sparse. In steady runs it wrote everything. A replica that
was copying the journal at 300 MB/s wrote 332 MB of zeros in its run, against 1,208 MB before.

## Not kept or not tried

- Nice 19 for the snapshot and compression threads, without pinning: p99 9.7 and 14.1 ms against 8.5 and 13.1 ms.
- Recycling segments in a surge needs compression, which costs more disk traffic than the zeros.
- ext4 with a journal, and XFS, were not measured.

## A quarter was too early

One partition at 2.0M/s uses a quarter of a segment in 130 ms, so the fill was probably cut short on an idle disk. With four sessions on 32
idle cores, p99 in ms; the first two rows alternated, and then the last three:

| Fill | Runs |
|---|---|
| All at once (the old code) | 1.72, 0.99, 0.91 |
| Until a quarter | 3.26, 1.91, 2.81 |
| **Until three quarters** | 0.65, 0.75 |
| The same, synced every 4 MiB | 0.94, 6.28 |
| The same, and no thread at nice 19 | 3.80, 0.57 |

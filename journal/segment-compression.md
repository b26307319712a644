# Compressing, archiving and recycling segments

## Problem

A replica stores about 60 bytes of journal and 35 bytes of output log per message: 330 GB for a day of 3.5 billion. At
the surge, six replicas on one machine write about 450 MB/s, so a codec at 200 MB/s costs more than two cores.

## Codec

The first 32 MiB of each log after `wex load --profile steady` with 600 sessions; `zstd -b` and `lz4 -b` on independent
blocks. One run each on a saturated machine, so the ratios are exact and the speeds are low and noisy. Each cell is ratio,
compression MB/s and decompression MB/s.

| Codec | Journal, 16 KiB | Journal, 64 KiB | Output, 16 KiB | Output, 64 KiB |
|---|---|---|---|---|
| LZ4 | 2.30, 440, 1128 | 2.37, 378, 1101 | 1.23, 287, 1165 | 1.25, 267, 2092 |
| zstd `--fast=5` | 2.27, 284, 565 | 2.34, 255, 527 | 1.19, 234, 667 | 1.22, 275, 694 |
| zstd `--fast=1` | 3.67, 200, 448 | 3.76, 227, 484 | 1.35, 117, 463 | 1.36, 178, 523 |
| zstd 1 | 3.88, 170, 374 | **3.99, 197, 448** | 1.45, 107, 315 | **1.46, 108, 256** |
| zstd 3 | 3.84, 171, 383 | 3.96, 163, 448 | 1.47, 78, 324 | 1.53, 33, 237 |

LZ4 takes half the CPU and leaves a journal 68% larger. Disk space is the purpose, so zstd 1 won. Its fast levels are no
cheap middle: `--fast=5` is worse than LZ4 on both counts.

The output log is already delta-coded. A CPU second saves 148 MB of journal but 34 MB of output. Never compressing it
would leave it at 2.5 times the compressed journal, and would need a second path into the archive. So its compression
waits while it grows faster than 16 MiB/s. The journal is compressed at once, because that also feeds recycling. By these
speeds that costs 1.4 cores over all replicas at 1.5 million messages/s. Its effect on surge latency was not measured;
`SegmentCompressor.idleDelayNs` is where to defer the journal too.

## Recycling

The raw file of a compressed segment becomes the next spare, instead of being deleted while a new file is filled with
zeros. One partition, 700,000 messages/s offered for 12 s, the two builds alternating, load average 42 to 97 on 32 cores.
Sums over three replicas, from `/proc`:

| | Preallocator CPU, ms | Written to disk, MB |
|---|---|---|
| Delete and zero-fill | 620, 570, 730 | 3,571, 3,623, 3,545 |
| Recycle | 140, 110, 120 | 2,767, 2,714, 3,336 (one more segment) |

Recycling removes 80% of the preallocator's CPU and 23% of the disk writes. The CPU gain is small beside the compressor's
6.7 to 9.4 s. The expected large gain from avoiding fresh page-cache pages did not appear: zero-filling ran at about
1.6 GB/s, probably on the pages that the deletion had just freed. Latency meant nothing on so busy a machine.

Recycling has three hazards:

- **Readers with the old file open**, in any process. Records carry their position, so they read nothing valid, reopen
  once, and find the compressed file.
- **A repair writing through an old handle** into what is now the live journal. The rename runs on the I/O thread, the
  only writer of closed segments, and invalidates handles.
- **Members' bytes after the journal's end**, where there used to be zeros. Order IDs could imitate a record header with
  an unknown version, which would have stopped a start. The version is now checked after the checksum chain.

## Repair

Considered and not built: a sparse raw overlay that fills the damaged blocks of a compressed file. Compressed blocks would
then take precedence over later writes, which is wrong for a journal that is rewritten after damage. Instead a segment has
one effective form, and a write makes it raw first.

The first version did that for appends too. On real processes, a backup with four damaged bytes and no snapshot
decompressed five segments on its event loop while it recovered. Now the segment at the journal's end is decompressed
during start-up, and appends start later segments empty.

## Archive

The archive is a subdirectory or link in the data directory, so `wex check` and `wex journal` need no configuration to
find it. Segments are compressed locally and then moved, so a full archive does not stop compression.

## Found in review

The output log has no checksum chain. If every journal lost its tail (a power loss without `sync_before_ack`) while one
output log kept the derived records, and that replica later installed a peer's snapshot, the stale records passed
verification and would have been replayed. A start now truncates the output log at its snapshot.

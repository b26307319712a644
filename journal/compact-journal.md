# A compact journal

The problem: `benchmarks/surge` wrote 1,075 MB/s to one disk, whose rate limit falls to 500-600 MB/s after about 20 s. The output log then
stalled, and 20-50% of orders got busy replies. Per replica and message, 73 bytes were journal, 73 zeros and 37 output log.

## The encoding

| Option | Why not |
|---|---|
| Zstandard per entry | 200 MB/s is 0.4 µs per order on the primary's loop, and an entry of ten orders has little to match against |
| `DeltaCodec` on the frame's words | Symbols, prices and quantities do not follow the previous order's, and fields straddle words. Not built |
| LEB128, as in the feeds | Each integer's offset depends on decoding the one before, and an absent field costs a byte. Not built |
| State per session or a symbol table across entries | It would save perhaps 8 more bytes. But a reader could start only at a snapshot, and a new primary would need the state of unapplied entries |
| **A header of length codes, and differences within one frame** | Chosen: no branch on the data, and each frame decodes by itself |

An order with an unusual field stays a plain `OrderInput`. That keeps the packed form small and the journal lossless, and later attributes
need no new format. `requestId` and `queuedUs` are stored although matching ignores them, because reports are derived from the journal.

At 100,000 messages/s with 600 sessions, 2,549,771 messages took 65,603,057 bytes in 301,159 entries: 25.7 bytes each, of which 6.6 are the
entries' headers and link progress. Zstandard still gains a factor of 1.48, so compression stays.

## What counted bytes

| Limit | Now |
|---|---|
| Credits | Count applied inputs, from the links' sequence numbers |
| An entry's matching time | At most 448 inputs, which is what 32 KiB held |
| The replicas' surge detector | Counts both logs: 16 MiB/s is about 270,000 messages/s, as before. The journal alone would be on the threshold at the peak |
| The publishers' deferral of checkpoints | 6 MiB/s instead of 16 |
| `snapshot_interval_bytes` | 384 MiB instead of 1 GiB, for the same replay time |
| The losses that `recover-partition` prints | Still an upper bound, from the shortest order of 5 bytes |
| The apply lag of a current replica | Unchanged at 512 KiB, which is now about 24,000 orders. It must exceed what gateways have in flight, and unpacked inputs are as long as before |

## The surge

`benchmarks/surge` on 32 cores, 34.9 million requests per run. "Withheld" is the CPU time that the hypervisor withheld, in seconds.

| Version | Synced | MB/s at the peak | Busy, % | p99, ms | Withheld |
|---|---|---|---|---|---|
| Before, 20 s runs | No | 1,075 | 0.08, 4.3, 10; in 30 s runs, 15 to 50 per second once the disk is throttled | 5.0 in the first | 25, 74, 13 |
| Packed, first series | No | about 530 | 34, 10, 3.7 | | 257, 62, 17 |
| Packed, first series | Yes | about 570 | 5.0, 2.2, 67 | | 38, 4, 681 |
| Packed, second series | No | 530 | 0.14, 0.015, 0.063, 0.041, 0.032, 0.0004 | 4.8, 3.4, 3.2, 3.8, 3.0, 2.5 | 45, 10, 4, 3, 1, 0.2 |
| Packed, third series | No | 530 | 0.11, 0.009 | 3.4, 2.7 | 4, 0.7 |
| **The same, no zeros in a surge** | No | 465 | 0.009, 0 | 3.4, 2.5 | 6, 0.3 |
| Packed, third series | Yes | 570 | 0.010 | 7.1 | 3 |
| **The same, no zeros in a surge** | Yes | 505 | 0.013 | 7.2 | 5 |

Each series had its own machine, and the third alternated its versions. Only the first ran `wex check`, which was clean six times. Its host was
contended, and its synced run with 4 s withheld is unexplained: the disk's rate limit is the likely cause.

All replicas fill a segment at the same time, which made the writes swing between 460 and 660 MB/s. Without zeros they are level. The
price is a slower sync: the synced p50 rose from 3.0 to 3.7 ms in that one pair, with the same p99. [disk-writes](disk-writes.md) had found sparse
segments worse, when a message allocated three times as many pages.

The output log is now the largest write, at 37 bytes per message. Shrinking it was not tried: replicas derive it again from released
journals and repair each other's copies, so its encoding has to follow each entry's version.

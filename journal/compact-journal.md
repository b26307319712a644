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

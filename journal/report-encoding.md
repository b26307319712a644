# A shorter encoding of reports

**Problem.** The output log was a replica's largest write: 43 bytes per order, twice the journal. It also took a fifth of the time of applying an order.

**Result.** It takes 30.7 bytes, so [a surge's budget](deferred-writes.md) lasts 40% longer, and a longer surge writes 29% less. **The CPU time did not fall.**

## Design

`DeltaCodec` stores 13 words, each as its difference from the session's previous report. That suits IDs and times. But consecutive reports have different symbols, so the symbol, its sequence, the price and the quantities cost more as differences than as they are,
and the prefix takes 7 bytes. `SessionReportCodec` has 15 fixed bytes, five integers of variable length, and an extension for replaces, fills and anything unusual.

| Option | Why not |
|---|---|
| Refer to the request in the journal | A replay would read the journal at random, and still needs the results |
| Predict from the symbol's or the order's last report | A block would no longer decode by itself, and each report would have another cache miss |
| Fixed widths, and the old encoding for what does not fit | A member with random request IDs, or a symbol above $1,677, would never fit |
| Divide prices and quantities by 100 | About 2 bytes in the benchmark, whose orders are round lots. Not built |
| The new encoding in the trade log too | Its consecutive reports have different sessions, so the predictions fail. It keeps 4 bytes per order |

Every difference is reversible for any value, so there is no second path for odd reports. IDs that are 1,000 apart are multiplied by the inverse of 125 and rotated, which divides the multiples and permutes the rest.

Replicas repair each other's output logs, so the version of a day's first entry selects the encoding for the whole day. Each block names its encoding, so readers need not know the day.

The [order index](order-inquiry.md) now has a filter for each 8 MiB instead of 16. Otherwise its false positives, and the reports after its last range, would have grown.

## Measurements

`benchmarks/replay` with a journal of 9.3 million orders of 300 sessions at 750,000/s. The old and a new build ran at the same time on two CPUs of a crowded EPYC guest. A cell is timer samples of the new build / of the old one in the same pair.

| Variant | Encoding and its loop | Prefetching the blocks |
|---|---|---|
| The first version | 8,408 / 7,555 | 3,631 / 4,563 |
| Rare fields in a method of their own | 7,791 / 6,550 | 2,208 / 2,987 |
| **And a table for the length codes** | 6,819 / 6,424 | 2,427 / 2,832 |

The whole replay took 384 to 475 ns per order with the first version, and 387 to 433 before.

**A wrong guess:** five variable integers instead of 13 would halve the instructions. The predictions' masks and the test for an extension cost as much as the eight words that they replace, and replaces and fills mispredict that branch.
The state is now one cache line instead of two, which pays for that. Forcing the encoder inline changed nothing.

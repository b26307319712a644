# The size of a history

**Problem.** The surge's histories are [written during the run](benchmark-audit.md), at 108 MB/s, to the disk of the journals. The host throttles that disk after 10 to 13 GB, some 25 s into the run, and the exchange then refuses a quarter of the orders.
A request with its reports took 70 bytes: `DeltaCodec` compares each word with that of the previous record, which is mostly another session's and another symbol's.

**Decision.** `OrderRecordCodec` predicts each word from its session, symbol or partition, and an answer from its request, and `SparseNumbers` stores the differences that are not 0. Every byte of a record is restored, and older histories still open.

## Variants

One million recorded requests with their reports, packed in a loop on a contended Xeon. Each variant ran at the same time as `DeltaCodec`, which took 120 to 180 ns; the ratio is of the medians of nine passes.

| Variant | Bytes per request | CPU time, relative |
|---|---|---|
| `DeltaCodec` | 69.6 | 1 |
| Dictionaries of sessions, symbols and types; each field written as it is predicted (9c66c0c2e) | 30.4 | 2.2, measured with its input from another thread |
| The same, with all differences written in one loop (9fdd5234b) | 30.4 | 3.3 to 4.1 |
| Whole words changed in place, and symbols by their hash instead of dictionaries | 33.6 | 1.6 |
| **The same, reading a record with one copy** | 33.6 | 1.3 |
| The same, with the mask's loop unrolled by hand | 33.6 | 1.4 |

Two wrong guesses: that the first variant was slow for its branches, which the second removed without a gain, and then that it was slow for cache misses. It was as slow with warm caches: one generic call per field was simply too many instructions.
Not tried: zstd on the blocks, and smaller writes, which [were worse](disk-bottleneck.md#variants) for other files.

## In the surge

`benchmarks/surge-costs 1500000 30` on 32 EPYC cores, alternated, with at most 0.12 cores stolen. The builds differ only in the checker's module. The last run of each was checked, and clean.

| | `DeltaCodec` | Predictions |
|---|---|---|
| Histories, MB/s, with 2,500 subscribers' books | 107, 109, 109 | 59, 59, 59 |
| Cores of the packing threads | 0.23 | 0.56 |
| p50, ms | 3.6, 3.2, 2.8 | 3.3, 3.0, 3.4 |
| p99, ms | infinite in each | 8.6, 7.2, infinite |
| Busy, % | 4.4, 1.9, 1.3 | 0.10, 0.05, 1.7 |
| Seconds of the run with over 50,000 refusals | 24 to 27, 26 to 27, 26 to 27 | none, none, 26 to 27 |

So 50 MB/s cost a third of a core, more than the loop predicted, and moved the throttling to about the end of the peak. A longer peak still meets it.

## The rest of the generator

It was left as it is. The six senders use 5.8 to 5.9 cores, 62% of it in the kernel for 550,000 to 620,000 reads and writes a second. Like a gateway, a sender spends any time that it saves on smaller batches. In a profile of half the surge,
the senders' largest methods had 6% and 5% of the process, with all that they inline. None of the six runs had a garbage collection, and in the median second a request left at most 0.3 to 0.6 ms late at p99.

That lateness was 1.1 to 3.2 ms in the 27th second of every run, and mostly high in the seventh or eighth. Those are the two moments at which `surge-costs` samples the threads and nodes, so its sampling probably preempts the pinned loops. `benchmarks/surge` does not sample.

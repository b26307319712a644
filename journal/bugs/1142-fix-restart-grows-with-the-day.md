# Bug 1142: A FIX gateway's restart grows with the day

Status: open.

**Found by.** A benchmark.

**Symptom.** A restart took 8 s after 0.3 million requests and 24 s after 3 million, on crowded CPUs. The shard's other two nodes serve meanwhile.

**Cause.** Most of that difference is the replay since the last snapshot, which is bounded. But a node also loads and verifies its whole snapshot, which has every ClOrdID of the day: about 90 bytes each, or 1 if it ends in a counter.
That part takes about [0.2 s per million requests](../fix-cost.md#memory-and-restarts), or 7 s in a full shard.

**Tried.** Verifying the older snapshot in the background and loading unpaced [shortened it](../day-length.md#fix). Two designs would end the growth, and neither was built:

| Design | Obstacle |
|---|---|
| Map the snapshot, and verify it in the background | A new ClOrdID probes a random page, so the event loop would wait for the disk, and could answer from a damaged page |
| ClOrdIDs on disk, behind a filter | The filter grows too, by a byte or two for each. A false positive would make a new order wait for a search, and so get busy |

**Workaround.** End ClOrdIDs in a counter, or add shards.

**Test.** `RestartCostTest.shouldLoadLittleMoreAfterTenTimesTheRandomClOrdIds` is an expected failure.

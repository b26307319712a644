# Bug 720: a recovery notice ends all nodes of a FIX shard

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A session with UUIDs as ClOrdIDs quoted both sides of 4,000 symbols. At the next restore, promotion or recovery, all three nodes exited with an `IndexOutOfBoundsException`, and again at each restart, because the notice was journaled.

**Cause.** `SideIndex` keeps its lists under negative keys in the table of first order IDs. The notice looked up every key of that table, and so read each 40-byte sentinel as an order. Whether the bytes after it looked like an open order depended on the memory layout, and the tests had four symbols and counters as ClOrdIDs.

**Fix.** `OrderTable.findByFirstOrderId` finds nothing under a negative key, which also covers the digest that a search of refused ClOrdIDs passes to it. A table of its own for the lists would change the page splits, and with them the order of a mass status in existing journals. A shard that 0.4.0 had left in this state started with the fix, and sent all 8,000 cancellations. The matcher's tables share no keys, and its snapshots copy no pages.

**Test.** `RandomOrdersTest` compares the table and the index with plain collections, through notices, mass cancels and snapshots at random points. All four seeds failed before.

**Cost.** One comparison per lookup.

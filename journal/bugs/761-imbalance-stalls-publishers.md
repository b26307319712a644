# Bug 761: One member's on-close orders delay a partition's feeds

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With 3 million on-close buys at distinct prices, the books of other symbols were 8 to 20 s late.

**Cause.** A publisher read every crossing level for each imbalance, at every poll and every journaled second.

**Fix.** Beyond 256 levels, the pricer bisects over cumulative quantities, which the price trie caches per node. An imbalance no longer reads single orders, and under rules 5 nor does the decision to extend. See [auction-bounds.md](../auction-bounds.md).

**Test.** `AuctionCostTest.shouldComputeAnImbalanceInATimeThatDoesNotGrowWithTheLevels` and `ImbalanceTest.shouldFindTheImbalanceOfTheReferenceInDeepBooks`.

**Cost.** 8 bytes per trie node, and a store in each node that a descent passes. The first imbalance of a deep book sums its levels once.

# Bug 740: A replayed drop copy has auction fills out of order

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Two sessions of one member traded with each other in the opening auction. The replay had a symbol's sequences 14 to 19, and then 15, 17 and 19 again.

**Cause.** The merge told a trade's two reports apart by their liquidity, which is the same in an auction. Its sorted set kept only one, so later events overtook the other.

**Fix.** The [new merge](../drop-copy-merge.md) has a total order of held events, with the buyer's auction fill first. The checker now verifies each symbol's order at a drop copy, and the simulator's drop copy reads up to three sessions.

**Test.** `RandomMergeTest`, and `OrderPromisesTest.shouldCatchADropCopyThatGetsTheEventsOfTwoSessionsOutOfOrder` for the checker.

**Cost.** None.

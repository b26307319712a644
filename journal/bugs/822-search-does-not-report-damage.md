# Bug 822: one damaged bit on the primary breaks `find-order`

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Every `find-order` for one session failed after its timeout. The primary stayed ready, and did not repair its output log.

**Cause.** The searches of a partition and of a FIX shard threw at a missing block without requesting its repair. Neither did the order index, nor a read for a peer or for `close`.

**Fix.** `OutputSearcher` reports the position at which any search has failed, so the command's next retry finds a peer's copy there. The order index reports a missing record too, and a read for a peer starts a verification.

**Test.** `LogRepairTest.shouldRepairTheRecordAtWhichASearchHasFailed`, and `FullCopyTest.shouldKeepCompressingButNotBeReadyWhileNoPeerCanRepairReportedDamage` for a peer's read.

**Cost.** None.

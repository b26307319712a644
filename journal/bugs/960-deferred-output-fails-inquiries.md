# Bug 960: deferred output makes `find-order` fail

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** At 70,000 orders/s, with journal syncs 4 ms slower than before, `find-order` timed out although every replica was ready.

**Cause.** A search waits until the output log is written up to its present end. The pacer kept 496 MiB in memory, so that took as long as producing as much again.

**Fix.** A waiting search ends the deferral of the records before it. So does a request for a record, from an export or a peer.

**Test.** `OutputLogTest.shouldWriteDeferredRecordsForASearchAndThenDeferAgain`.

**Cost.** An inquiry makes the replica write its backlog while the disk is slow.

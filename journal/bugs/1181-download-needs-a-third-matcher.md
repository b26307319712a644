# Bug 1181: a snapshot's download can need a third matcher

Status: fixed.

**Found by.** Independent model-run testing saw the overlap in logs.

**Symptom.** A backup that had fallen behind loaded the primary's snapshot while it was still taking its own. With the live state, that is three matchers, and the memory plan counts two.

**Cause.** Each of the two ran on its own thread.

**Fix.** The downloaded file is loaded on the thread that takes snapshots.

**Test.** `SnapshotTransferTest`.

**Cost.** Such a backup rejoins only after its own snapshot has ended.

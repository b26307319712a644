# Bug 1180: the output of another history passes as intact

Status: fixed.

**Found by.** A review of the fix of [bug 821](821-truncated-entries-pass-verification.md), and then a simulated replica set.

**Symptom.** Files from before a restore, or from a copy of the cluster, were laid over one replica's directory. It repaired its journal and became ready, but kept the foreign output records. Readers of its output log, as in a replay or an inquiry, got them.

**Cause.** An output record had only a checksum and a position, and a forked history has other records at the same positions.

**Fix.** Each record has the ID of the epoch that produced it, and the snapshot lists where each epoch's output starts (`OutputEpochs`). Every reader compares the two, as for the journal, and a mismatch is repaired as damage. An ended day derives such records after its snapshot again. See [the options](../full-copies.md#telling-another-historys-output).

**Test.** The two tests of `StaleEntryTest` about the output of another history.

**Cost.** Snapshots have format 4. An epoch's first entry waits until up to 18,000 deferred reports are logged. The output of an earlier release's entries keeps the ID 0, because all copies must agree.

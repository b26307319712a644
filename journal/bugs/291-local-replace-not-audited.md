# Bug 291: `replace` without a quorum leaves no audit record

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** After the loss of two hosts, `wex admin audit` showed the recovery but neither replacement.

**Cause.** No primary can journal a record at that time, and nothing did so later.

**Fix.** The command stores the record as `pending-audit-N` in the data directory of each recovery's source. That replica journals it when it becomes the primary.

**Test.** `RepeatedRecoveryIT.shouldKeepAWholeJournalOnRequestAndReplaceBothPeersWithoutAQuorum`.

**Cost.** The record has the time of the resumption, and is only in the partitions that were recovered from that host.

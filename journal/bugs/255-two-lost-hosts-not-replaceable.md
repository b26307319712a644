# Bug 255: two lost hosts of three cannot be replaced

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** After `recover-partition` on the third host, `replace` failed because no replica answered.

**Cause.** A change of the configuration needs two replicas of one partition, and none had two.

**Fix.** In that state, on the host of a recovery's source, `replace` stores the new revision in the local cluster directory. The other nodes
adopt it from the replicas that start with it.

**Test.** `RepeatedRecoveryIT.shouldKeepAWholeJournalOnRequestAndReplaceBothPeersWithoutAQuorum`.

**Cost.** A change that only the lost hosts had is lost.

# Bug 256: a recovery cannot keep intact entries that are not recorded as saved

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** All nodes were killed and two disks lost. The recovery voided 4 of 600 reported fills that the remaining journal held, and refused
any other position.

**Cause.** The fix of bug 45 cuts at `saved-end`, which lags by 10 ms.

**Fix.** No default is right. Suppose that the primary dies with entries after `saved-end`. In one run they were saved, and all nodes die with it. In
another they never left it, its successor answers them with `BUSY`, and the other nodes die later. The remaining files are the same.
So the command lists the fills of that tail, and requires `--keep-tail` or `--void-tail`. The same holds for what a set saved after a restore.

**Test.** `RepeatedRecoveryIT.shouldKeepAWholeJournalOnRequestAndReplaceBothPeersWithoutAQuorum` and `RecoveryEvidenceTest.shouldOfferEverySavedEntryOfTheOnlyJournalAsItsTail`.

**Cost.** Listing the fills matches the whole journal once.

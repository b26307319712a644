# Bug 256: a recovery cannot keep intact entries that are not recorded as saved

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** All nodes were killed and two disks lost. The recovery voided 4 of 600 reported fills that the remaining journal held, and refused
any other position.

**Cause.** The fix of bug 45 cuts at `saved-end`, which lags by 10 ms.

**Fix.** If nothing shows a later epoch, the command also offers the end of the intact entries, and says which logs decide the matter.

The proposal still cuts. Suppose that the primary dies with entries after `saved-end`. In one run they were saved, and all nodes die with it. In
another they never left it, its successor answers them with `BUSY`, and the other nodes die later. The remaining files are the same, so no rule is
right in both. Cutting voids fills with a true notice, whereas keeping would trade refused orders under a false one. Recording `saved-end` before
each report would not help: a backup reports too, and one stalled disk must not delay an order.

**Test.** `RepeatedRecoveryIT.shouldKeepAWholeJournalOnRequestAndReplaceBothPeersWithoutAQuorum`, and
`RecoveryEvidenceTest.shouldShowALaterEpochOnlyWithEvidenceOfIt`.

**Cost.** None.

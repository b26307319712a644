# Bug 256: a recovery cannot keep intact entries that are not recorded as saved

Status: open. The operator can keep those entries; the proposal cannot.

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
`RecoveryEvidenceTest.shouldShowALaterEpochOnlyWithEvidenceOfIt`. `shouldProposeEverySavedEntryOfTheOnlyJournal` is an expected failure.

**Cost.** The proposal can void about 10 ms of saved entries, or half a second after a power loss. The command lists them as "once held", and each
member's notice comes from the kept journal, so both are true whichever position is confirmed. The positions of all running gateways and publishers
count. Those of a FIX shard do not, since a report's number names no journal position; nor does a checkpoint that no replica has verified (bug 119). A gateway's position
can lack the reports that arrived after its last acknowledgement.

After a restore, the proposal likewise voids the intact entries that the set saved since ([bug 352](352-recovery-voids-fills-after-a-restore.md)). Those reports have the numbers of the lost ones, so a notice, which names one last
valid number, cannot void the lost ones and keep the later ones.

# Bug 309: a second recovery restores void fills if the first kept a forked journal

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** Replicas ran from an old backup before the first recovery. After a second loss, a newer backup's void fills became valid again.

**Cause.** The fix of bug 292 recorded only a position, at which the two journals had different entries.

**Fix.** The record has the end and the first checksum of each epoch that the recovery kept. A journal counts up to the end of the last epoch that it shares with those.

**Test.** `RecoveryEvidenceTest.shouldKeepOnlyWhatAJournalSharesWithTheForkThatARecoveryKept`.

**Cost.** The record fits one sector, so it has only the first and the last 18 epochs. A journal that ends in between counts only to the end of the first.

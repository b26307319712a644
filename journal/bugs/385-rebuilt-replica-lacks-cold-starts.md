# Bug 385: a replica that was rebuilt after a restore hides the fork

Status: fixed.

**Found by.** An independent tester of the fixes of bugs 362 and 374.

**Symptom.** `recover-partition` proposed the whole journal of that replica without a warning, and the notice confirmed 10 lost fills.

**Cause.** `cold-starts` is not copied from the peers, and the command proposes the journal that keeps the most.

**Fix.** A journal has each cold start of another one on its host if it has the entry that follows it. Across hosts, the rule of [bug 386](386-better-journal-after-halt.md) excludes it.

**Test.** `ForkPositionTest.shouldProposeTheEndOfTheBackupForAReplicaThatWasRebuiltOrHasMissedTheHalt`.

**Cost.** If every surviving replica was rebuilt after the restore, no record is left. That is part of [bug 362](362-recovery-hides-the-loss.md).

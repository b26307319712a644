# Bug 109: a recovery skips a replica that has an earlier day's kept directory

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** The command exited with 0, but there was no notice, and match IDs were used again.

**Cause.** The existence of `NODE.before-recovery-N` counted as proof that the step was done.

**Fix.** A file in the kept directory and one in the new directory name the day and the whole plan, and only those count. Another occupant
of the name is renamed.

**Test.** `RepeatedRecoveryIT.shouldIgnoreAnotherDaysKeptDirectoryAndUseANewNumberAfterTheLossOfTheDataRoot`.

**Cost.** None.

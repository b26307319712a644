# Bug 219: a recovery after a refused one deletes the journals

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** With kept directories of an earlier day, all three journals were deleted without a copy.

**Cause.** The refused attempt left a temporary directory. Together with the old kept directory, that looked like an interrupted recovery
whose files were already kept.

**Fix.** The plan is checked before anything is created, and only the marker files of bug 109 show an interrupted recovery.

**Test.** `RepeatedRecoveryIT.shouldIgnoreAnotherDaysKeptDirectoryAndUseANewNumberAfterTheLossOfTheDataRoot`.

**Cost.** None.

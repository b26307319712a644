# Bug 218: other files named `snapshot-*` displace all snapshots

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** With two such files, each snapshot was deleted as soon as it was saved.

**Cause.** Snapshots were listed by prefix.

**Fix.** The whole name must match.

**Test.** `DamagedFileTest.shouldRetainTwoIntactSnapshotsAndIgnoreOtherFiles`.

**Cost.** None.

# Bug 108: a damaged snapshot is kept instead of the intact one

Status: fixed.

**Found by.** An independent tester who tried faults that other systems have had.

**Symptom.** The replica had no fallback, and `wex journal verify` failed after the restart that it suggested.

**Cause.** Retention kept the two newest names.

**Fix.** Damaged snapshots are deleted at each start and before retention.

**Test.** `DamagedFileTest.shouldRemoveADamagedSnapshotAtTheNextStart` and `shouldRetainTwoIntactSnapshotsAndIgnoreOtherFiles`.

**Cost.** A start and each new snapshot read both existing snapshots once more.

# Bug 384: a backup on a machine without `D/started` hides a loss

Status: fixed.

**Found by.** An independent tester of the fix of bug 344.

**Symptom.** Two machines were lost, and one data directory was restored from a backup. The set resumed without 20 reported fills, and without a notice.

**Cause.** Only a later position in `D/started` revealed a backup, and that was lost too.

**Fix.** A directory counts as emptied if it has another ID, has synced a position to `D/started`, and its host has no start record of the day.

**Test.** `RecoveryTest.shouldElectNoPrimaryIfABackupIsRestoredOnAMachineWithoutRecords`, and `shouldResumeWithIntactDirectoriesAfterAllRecordsAreLost` for the limit.

**Cost.** A set waits if two of its directories were moved without `D/started`, or run in new containers whose `D` is not persistent. Deleting their `epoch` files resumes it. A block-level restore that keeps the ID remains part of [bug 344](344-backup-hides-two-lost-disks.md).

# Bug 390: a backup from before the upgrade hides a loss

Status: fixed.

**Found by.** An independent tester of the fix of bug 384.

**Symptom.** Two machines were lost on the day of the upgrade, and one got a backup that the second release had written. The set resumed without 20 reported fills, and without a notice.

**Cause.** The fix of bug 384 needed two fields that the `epoch` file of that release lacks.

**Fix.** Such a directory counts as emptied if it has a `saved-end` and its host has no start record of the day. The second release wrote both, and the first neither.

**Test.** `RecoveryTest.shouldElectNoPrimaryIfABackupOfTheSecondReleaseIsRestoredOnAMachineWithoutRecords`.

**Cost.** An upgrade from the second release during a day needs `D/started`, or else the deletion of the `epoch` files. A backup of the first release still looks like that release's intact directory, as in [bug 344](344-backup-hides-two-lost-disks.md).

# Bug 1061: restoring a newer backup after an older one lowers a day's numbers

Status: fixed. In a new directory, the lower numbers are a [stated limit](../lost-days.md).

**Found by.** Independent model-run testing.

**Symptom.** A date began with recovery number 9 after the older backup's restore, and with 5 after the newer one's. A member that resumed with only a number was rejected, and `--day` inquiries preferred the void history.

**Cause.** The number follows the age of the restored day, and the newer day is younger.

**Fix.** If the directory's `lost-history.csv` has the restore of an earlier day that the backup lacks, the age counts from that file's highest number.

**Limit.** A new directory has no such file. It has no void copies either, and a position beyond a stream's end is rejected, so no report is skipped.

**Test.** `RestoreIT.shouldReadOnlyTheLatestHistoryOfADayAfterAnOlderAndANewerBackupWereRestored`, `LostHistoryTest`.

**Cost.** None.

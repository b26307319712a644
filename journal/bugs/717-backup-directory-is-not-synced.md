# Bug 717: a backup's directory entry is not synced

Status: fixed.

**Found by.** Independent model-run testing, in a trace of system calls.

**Symptom.** `wex backup` created its output directory and any missing parents, and synced none of their entries. A power cut could remove a finished backup.

**Cause.** It called `Files.createDirectories` first, so the later `createSyncedDirectory` found nothing to create.

**Fix.** It uses `createSyncedDirectory`. So do the backup's configuration, `export-trades`, the copies of replaced edits, and a recovery's missing data directory.

**Test.** `BackupDirectoryTest.shouldSyncTheParentOfEachDirectoryThatItCreates` records the syncs with Flight Recorder.

**Cost.** One sync for each new directory.

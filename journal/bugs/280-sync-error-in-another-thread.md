# Bug 280: a replica counts entries whose sync error went to another thread

Status: fixed.

**Found by.** The simulator, in seed 144415.

**Symptom.** A backup acknowledged an entry that was only in its page cache, so the entry counted as saved with one durable copy.

**Cause.** A snapshot or a repair syncs the current segment too, and retries after a failure. Linux then marks the pages clean, and does not report
the error to a descriptor that is opened later, as the journal's thread does at a segment boundary. Before Linux 4.13, and in the simulator, only one sync gets the error at all.

**Fix.** Every failed sync of a segment is recorded for the process. The threads that append to the journal and the output log check that record
after each sync, and stop the replica as for their own error. The next start rewrites the entries.

**Test.** `DiskFaultTest.shouldStopWhenASnapshotGetsTheSyncErrorOfTheCurrentSegment`.

**Cost.** One volatile read per sync. Two remaining ways were [bug 319](319-background-error-not-recorded.md).

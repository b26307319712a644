# Bug 210: an interrupted repair hides an intact archived segment

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** After an outage of the archives, all replicas had the same incomplete raw segment, and the partition never started again.

**Cause.** Readers used only the first form of a segment that existed.

**Fix.** A record that the raw form lacks is read from the compressed one. The next compression then replaces the raw file.

**Test.** `ArchiveFaultTest.shouldReadAnArchivedSegmentAlthoughAnIncompleteRawOneExists`.

**Cost.** None.

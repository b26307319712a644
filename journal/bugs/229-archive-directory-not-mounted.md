# Bug 229: segments move under an unmounted `archive` directory

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** The later mount hid them on all replicas.

**Cause.** Any directory counted as the archive.

**Fix.** Every linked or mounted archive gets `owner.txt`, and the data directory records that in `archive-used`. The archiver requires the owner file before
it copies a segment, and again before it deletes the local one.

**Test.** `ArchiveFaultTest.shouldMoveNoSegmentUnderABareMountPoint`.

**Cost.** None.

# Bug 235: an I/O error from `stat` lets a spare file replace a journal segment

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** A start renamed a file of zeros over the intact current segment.

**Cause.** `Files.exists` is false on any error.

**Fix.** `FileSystemDisk.exists` throws on every error but a missing file.

**Test.** `FileSystemDiskTest.shouldNotTakeAnErrorForAMissingFile`.

**Cost.** None.

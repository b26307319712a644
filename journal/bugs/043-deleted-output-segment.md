# Bug 43: a deleted current output segment is never rebuilt

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** A ready replica wrote reports to an unlinked file. After the same fault on each replica in turn, no replay worked.

**Cause.** Only the journal was checked, and verification read the unlinked file through an old handle.

**Fix.** The output log has the check of bug 42. A verification and each repair open their files anew.

**Test.** `ReplacedFileTest.shouldRebuildWhenTheCurrentOutputSegmentIsDeleted`.

**Cost.** None.

# Bug 380: a stalled archive withholds the live reports of a session that resumes

Status: fixed.

**Found by.** An independent tester of the fix of bug 341.

**Symptom.** An up-to-date session whose last report ended an archived block of 128 logged in again. It got no report until the archive's reads returned.

**Cause.** That fix replays the last report to compare it. It gave up after failed reads, but a stalled read never ends.

**Fix.** A replica keeps the last report of each session's newest sealed block in memory and in its snapshot, and replays it from there. So the comparison reads the disk only for a session
that lacks a whole sealed block, and then as for a session that lacks one more report.

**Test.** `ResumeAfterRestoreTest.shouldResumeAtTheEndOfTheLastBlockWhileAllReadsAreStalled`.

**Cost.** 104 bytes for each session in a partition. A released snapshot lacks that report, so after an upgrade during the day it is read from the disk until the session seals its next block.

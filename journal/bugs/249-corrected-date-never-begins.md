# Bug 249: a mistyped date can never be traded

Status: fixed.

**Found by.** An independent tester of the first fix of bug 41.

**Symptom.** One rejected order on the mistyped date made `next-day` refuse it when it was due.

**Cause.** That fix refused every date that had had reports.

**Fix.** Such a date begins with new numbers (bug 41).

**Test.** `InterruptedCommandsIT.shouldBeginADateAgainWithUnusedReportSequences`.

**Cost.** None.

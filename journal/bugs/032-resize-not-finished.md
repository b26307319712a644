# Bug 32: a repeat does not finish a resize

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** The repeat started nothing and timed out.

**Cause.** It skipped a new replica set if any one of its nodes answered.

**Fix.** `ended-days.csv` records the previous day's size, so the first run and a repeat find the same added nodes.

**Test.** `InterruptedCommandsIT.shouldCarryChangesAfterTheEndOfTheDayIntoTheNextAndFinishItsResize`.
It fails if one answering node makes the repeat skip its set.

**Cost.** None.

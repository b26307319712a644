# Bug 30: `next-day` and `publish-config` demand each other

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** After an interrupted `next-day` and one `list-symbol`, neither command worked.

**Cause.** An ended journal takes no listing, but `next-day` required the matchers to equal the files.

**Fix.** Once a journal has ended, `next-day` carries the published files into the new day, with the halt of a renamed symbol.

**Test.** `InterruptedCommandsIT.shouldCarryChangesAfterTheEndOfTheDayIntoTheNextAndFinishItsResize`.
It fails if `next-day` compares the files with an ended journal.

**Cost.** None.

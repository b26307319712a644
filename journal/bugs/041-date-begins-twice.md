# Bug 41: resuming on a date that began twice skips fills

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** After a corrected date, a drop copy resumed at report 5 of a new stream, and missed a fill.

**Cause.** A position names only the date, and the streams restarted at 1.

**Fix.** A date that begins again starts with a recovery input (`renumber` in `start-of-day.csv`), so its numbers lie in an unused range. An
old position then resumes at a `NOTICE`, with released clients too. Real recoveries of that day count on from there. Refusing such a date
was tried first (bug 249).

**Test.** `InterruptedCommandsIT.shouldBeginADateAgainWithUnusedReportSequences`.

**Cost.** On such a date, every stream starts with a `NOTICE`.

# Bug 746: A drop copy's valid position is rejected after a lossless restart

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A client with `replayStart` 1 and without `StreamSegments` resumed after a cold start, and was rejected the next time.

**Cause.** The gateway took each such login for one that skips the day's reports, since it had no position in the account's own stream.

**Fix.** A position in any stream of the partition counts.

**Test.** `ResumeAfterRestoreTest.shouldAcceptTheNumberOfADropCopyThatHasResumedAfterAColdStart`.

**Cost.** None.

# Bug 226: A stopped FIX drop copy logs on again and gets nothing

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** It had fallen below its memory share again, and was logged on without fills.

**Cause.** The stop closed the link, and a Logon did not open it.

**Fix.** An accepted Logon opens it.

**Test.** `MemoryLimitTest.shouldResumeADropCopyThatLogsOnAfterFallingBelowItsShare`.

**Cost.** None.

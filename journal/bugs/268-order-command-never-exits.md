# Bug 268: `wex order` does not exit while other orders fill

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** The command printed its answer and ran past its `--timeout`. If another login followed, it exited with 1 although its order was
in the book.

**Cause.** Every report of the session restarted both the timeout and the wait for fills, and a takeover threw an exception at any time.

**Fix.** Only the reports of the request's own entry, of a mass cancel and of a replay count as progress. A takeover is an error only before
the outcome is known.

**Test.** `ConsoleSessionTest.shouldFinishWhileAnotherOrderKeepsFilling` and `shouldSucceedIfAnotherLoginFollowsTheAnswer`.

**Cost.** None.

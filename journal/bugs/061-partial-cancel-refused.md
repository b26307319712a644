# Bug 61: A partial cancel that was never sent gets DUPLICATE

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** The whole order traded.

**Cause.** The library named the ID of any later request, also an unsent one below the mark.

**Fix.** It names only a replace of the same order that was sent.

**Test.** `CancelRetryTest.shouldApplyAPartialCancelThatPrecedesAnIdBelowTheMark`.

**Cost.** None.

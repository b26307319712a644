# Bug 60: A resent partial cancel undoes a later replace

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** An order had 50 shares after a replace to 500.

**Cause.** The guarding ID was derived at each resend from the unanswered requests. A replace whose copy got `UNAVAILABLE` was no longer
among them.

**Fix.** The partial cancel stores the ID at its first resend.

**Test.** `CancelRetryTest.shouldNotUndoAReplaceWhoseResentCopyWasUnavailable`.

**Cost.** 8 bytes per unanswered request.

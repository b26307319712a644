# Bug 340: A gateway that was paused during `rotate-credential` terminates a session

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** With the other gateway down, the resumed one refused the new password finally, and the library ended the session.

**Cause.** That of [bug 339](339-paused-gateway-rejects-resume-position.md).

**Fix.** The same.

**Test.** `FinalRefusalTest`.

**Cost.** As in bug 339.

# Bug 77: Rejected logins restart or end the grace period

Status: fixed.

**Found by.** An independent tester of matching.

**Symptom.** Orders stayed open and traded, although no login had been accepted.

**Cause.** A login was journaled before its resume positions were checked.

**Fix.** They are checked first. A replica that lacks the report is believed once it has applied an input without effect that was sent after
the login arrived.

**Test.** `GracePeriodTest.shouldCancelDespiteRejectedLogins`.

**Cost.** One more round trip for a login that resumes. Such a rejected login no longer fences older connections.

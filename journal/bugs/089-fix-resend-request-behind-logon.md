# Bug 89: A ResendRequest directly behind a Logon is never answered

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** The engine's gap stayed open.

**Cause.** The range was clamped before the Logon had a number. While the reply waited for the native login, a resend could also precede it.

**Fix.** The range is kept until the reply has been sent.

**Test.** `LogonRecoveryTest`.

**Cost.** None.

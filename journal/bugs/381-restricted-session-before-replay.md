# Bug 381: a session past its limits gets "unknown order" before the replay

Status: fixed.

**Found by.** An independent tester of the fix of bug 13.

**Symptom.** After a loss of the FIX journals, a session over its memory share replaced an open order that was not replayed yet, and got ReasonCode 102. Its resend of that order got 104. The order then filled.

**Cause.** The reason for the limit overwrote ReasonCode 107.

**Fix.** ReasonCode 107 takes precedence.

**Test.** `RestrictedSessionReplayTest.shouldAnswerUnverifiableRatherThanUnknownOrLimitBeforeTheReplay`. That class now reads the restriction from the shard's state instead of waiting for ReasonCode 104.

**Cost.** None.

# Bug 406: Resent FIX session messages are executed

Status: fixed.

**Found by.** A reading of volume 2 of the FIX 4.4 specification.

**Symptom.** A Logout with PossDupFlag logged the member out. A resent Logon with ResetSeqNumFlag reset the session, and a resent ResendRequest started a resend.

**Cause.** PossDupFlag was considered only for a number that was too low.

**Fix.** The five session messages that a gap fill should have replaced only take their number. A SequenceReset is still executed: the specification has it carry PossDupFlag in both modes.

**Test.** `SequenceGapTest.shouldCountAResentSessionMessageOnlyForItsNumber`.

**Cost.** None.

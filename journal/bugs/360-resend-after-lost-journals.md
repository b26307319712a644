# Bug 360: After a halted shard's restart, a resend of that day gets a Reject

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** An order or cancel with PossResend that was first sent before the restart got "must be within the current trading day". The order was open, and filled after its cancel was refused.

**Cause.** The check of [bug 87](087-fix-poss-resend-previous-day.md) took the start of the new journal for the start of the day.

**Fix.** For a session with lost history, the day counts as having started 24 hours before the journal. No such order can take effect: one with PossResend gets a status report or ReasonCode 107, and
one with PossDupFlag is a duplicate or gets busy for its age.

**Test.** `RestartedShardTest.shouldAcceptResendsThatWereFirstSentBeforeTheRestart` and `shouldAcceptAResentCancelRightBehindTheLogonWithTheLossMarker`.

**Cost.** On such a day, a resent cancel or mass cancel from the previous day runs if it is less than 24 hours older than the restart. Without the operator's marker file,
the Reject remains until a partition has revealed the loss ([bug 13](013-fix-reset-and-lost-clordids.md)).

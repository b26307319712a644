# Bug 360: After a halted shard's restart, a resend of that day gets a Reject

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** An order or cancel with PossResend that was first sent before the restart got "must be within the current trading day". The order was open, and filled after its cancel was refused.

**Cause.** The check of [bug 87](087-fix-poss-resend-previous-day.md) took the start of the new journal for the start of the day.

**Fix.** `recover-fix-shard` reads the time of a partition's first entry, and puts it into the new journal. No order of the day precedes that.
A shard that has lost its start records too starts without the command. From format 6, it moves the day's start back to the earliest report of its sessions' first replays, which the reply to a Logon waits for.

| Rejected | Why |
|---|---|
| Assuming that the day began 24 hours before the restart, the first fix | A resent cancel or mass cancel of the previous day ran |
| The time of `next-day`, in the configuration | A cluster's first day has none, nor has a day that an earlier release began |

**Test.** `RestartedShardTest.shouldAcceptResendsThatWereFirstSentBeforeTheRestart`, `shouldAcceptResendsOfTheDayAfterTheLossOfTheStartRecords`, `shouldAcceptAResentCancelRightBehindTheLogon` and `shouldRejectAResentCancelOfThePreviousDay`.

**Cost.** The command needs a running partition. Without it, a resend that is older than every replayed report is still rejected, as is one that overtakes the replay. The nodes that have answered by then hold the same data as on a new day, when that resend is of the previous one.

# Bug 306: A cancel during a long replay gets "unknown order"

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** After a loss of the shard's journals, the replay outlasted the 3 s for which the Logon reply waits. An open order's cancel got ReasonCode 102.

**Cause.** That of bug 297.

**Fix.** The cancel waits for the end of the replay.

**Test.** `HeldCancelTest.shouldHoldTheCancelOfAnUnknownOrderUntilTheReplayEnds`.

**Cost.** None.

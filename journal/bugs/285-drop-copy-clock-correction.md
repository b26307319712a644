# Bug 285: A drop copy's replay is out of order after a clock correction

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** A symbol's events were replayed out of order.

**Cause.** That of [bug 270](270-drop-copy-clock-step.md).

**Fix.** See bug 270.

**Test.** `DropCopyOrderTest.shouldReplayInOrderAcrossABackwardStepOfTheClock`.

**Cost.** None.

# Bug 1222: no simulated run could fail `CANCEL_WAIT`

Status: fixed.

**Found by.** A review of the fix of [bug 903](903-check-excuses-too-much.md).

**Symptom.** The system tests leave that promise out, and the simulator allowed a cancel 10 s.

**Cause.** The rule needs answers to other sessions in the same history, and each simulated history has one session.

**Fix.** The simulator bounds the wait itself: 5 s from when all nodes are ready again, and from each lasting failure or cut. Every trader now sends a cancel in each symbol during those.

**Test.** `ClientScenarioTest.shouldFailARunInWhichACancelWaitsForOverFiveSeconds`. In seeds 1 to 350, the longest wait was 2.3 s.

**Cost.** None in the product. Cancels are not timed while random faults overlap.

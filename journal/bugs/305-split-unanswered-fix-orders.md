# Bug 305: FIX orders stay unanswered after their session crosses a split

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** Up to nine orders had no answer after 10 s, although most were resting.

**Cause.** That of [bug 294](294-split-hides-partition.md): the session never returned to the gateway that could replay their answers.

**Fix.** See bug 294.

**Test.** `GatewayCutTest.shouldAnswerAnOrderThatWasInFlightWhenItsSessionCrossedASplit`.

**Cost.** None.

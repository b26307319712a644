# Bug 260: A login that is rejected after a slow sync ends the grace period

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** The order was never canceled.

**Cause.** Bug 77's check timed out after 500 ms, and the login was journaled with its position in doubt.

**Fix.** While a primary responds, a login whose report is missing waits for the decision.

**Test.** `GracePeriodTest.shouldCancelDespiteALoginThatIsRejectedAfterASlowSync`.

**Cost.** None.

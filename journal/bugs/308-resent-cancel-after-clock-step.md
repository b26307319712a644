# Bug 308: After a backward clock step, a resent FIX cancel gets a Reject

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** The clock was set back by 100 s soon after the day's start. A resend that was a few milliseconds old was taken for the previous day's.

**Cause.** The day's age came from the wall clock alone, and had become negative.

**Fix.** It is at least the monotonic time for which the primary has served.

**Test.** `ResentOrderTest.shouldAcceptAResentCancelAfterTheClockStepsBackBeforeTheStartOfTheDay`.

**Cost.** None. If a failover follows such a step, the new primary still underestimates the day's age by up to the step.

# Bug 840: After a failover under load, a gateway refuses most of a normal load

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With all nodes ready, a gateway refused 50 to 80% of 75,000 orders a second for as long as the former primary sent its reports.

**Cause.** That of [bug 570](570-former-primary-states-a-queue.md), which was found separately.

**Fix.** That of bug 570. The other values that a replica states to a gateway were reviewed: the matcher's wait and the stall are computed in each iteration, the applied position and the machine's delay do not depend on the role, and the gateway count is cleared with it.

**Test.** `OverloadDelayTest.shouldAcceptTheNormalLoadAfterThePrimaryChangesInAnOverload`, for a crash, a pause, a cut and a handover.

**Cost.** None.

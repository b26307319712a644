# Bug 287: After a halted shard's restart, an order with PossDupFlag takes effect again

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** A repeat whose OrigSendingTime equaled its SendingTime became a second order.

**Cause.** Only its age marked it as a request from before the restart.

**Fix.** That of bug 13: the shard knows the ClOrdID again.

**Test.** `RestartedShardTest.shouldRefuseAPossibleDuplicateWhoseOrigSendingTimeIsCurrent`.

**Cost.** None.

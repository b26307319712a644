# Bug 303: New FIX orders get ReasonCode 107 instead of busy

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** On an ordinary day, an order for a partition that was down since the session's first Logon was called a possible duplicate.

**Cause.** The fix of bug 13 answered so whenever it could not rule out a lost journal.

**Fix.** Such an order is still not forwarded, but gets busy as in fbfc45e, unless it has PossResend or the loss is known.

**Cost.** After a loss that no partition has revealed yet, a repeat without PossResend got busy although its first copy took effect. That is
[bug 417](417-fix-busy-after-lost-start-records.md), whose fix returns to 107 in format 5, with a Text that no longer calls the order a duplicate.

**Test.** `RestartedShardTest.shouldRefuseOnlyTheOrdersOfAPartitionThatIsDownAtTheFirstLogon`.

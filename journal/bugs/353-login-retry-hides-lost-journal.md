# Bug 353: A failed connection hides the loss of a FIX shard's journals

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** After such a loss, the order's partition and the member's first order gateway were down at the Logon. The cancel of the open order got "unknown order".

**Cause.** A partition reveals the loss by rejecting a login number that it has seen. Each failed connection took a new number, so the first login that arrived was already higher.

**Fix.** Until a session has replayed the day, a connection that has sent no login leaves its number to the next. A failover, or a gateway that fails during the login, still
takes a number; the operator's marker of [bug 13](013-fix-reset-and-lost-clordids.md) covers that case.

**Test.** `RestartedShardTest.shouldNoticeTheLossAfterFailedConnectionsToOrderGateways`. `shouldNotAnswerBusyToAResendForAPartitionThatHasNeverBeenReplayed` used this bug to hide
the loss, and now uses a failover.

**Cost.** None.

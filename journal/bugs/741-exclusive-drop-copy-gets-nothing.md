# Bug 741: A drop copy with `REJECT_IF_IN_USE` is accepted and gets no reports

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After a failover, it got `LoginAccepted`, and then neither a stream of that partition nor an error. Without a fault, the flag had no effect.

**Cause.** A gateway told the primary only of trading logins, and had a listener for its refusal only for those.

**Fix.** Every login is registered. A refusal can also be lost with the primary's link, which left a trading login in the same state. So an accepted login that stays unconfirmed is followed by an input without effect, and is disconnected if the partition applies that first.

**Test.** `SessionInUseTest.shouldDeliverAllStreamsOfADropCopyThatLogsInWhileANewPrimaryAwaitsAGateway`, `shouldRejectASecondClientOfADropCopy` and `shouldEndALoginWhoseRefusalIsLost`. The simulator's first drop copy process sets the flag.

**Cost.** None.

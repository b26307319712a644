# Bug 17: after repeated silences of a relay, subscribers are current only after 2.7 s

Status: fixed.

**Found by.** A documented limit, which an independent tester reproduced.

**Symptom.** After five pauses of 0.7 s, a subscriber left a frozen relay after 2.7 s.

**Cause.** Each silence that ended doubled the wait before a failover, so that packet loss does not cause a storm of reconnections. A
relay's pauses counted too.

**Fix.** The wait doubles only after a connection attempt has lost a packet, which a paused relay does not cause, since its kernel still
answers. The same case now takes 0.63 s. Removing the doubling would bring back the [collapse](../feed-failover.md), so on a network that
loses packets a failover can still take 2.9 s; that is part of [bug 18](018-reconnections-under-loss.md).

**Test.** `DelayedUpdatesTest.shouldLeaveARelayInTimeHoweverOftenItHasPaused`. The test of the doubled wait now also loses the packets of
one attempt.

**Cost.** More reconnections in the first seconds after an outage of the network: 1,449 against 896 with 2,000 subscribers, in one run each.

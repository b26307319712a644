# Bug 379: A delayed copy of an earlier login replaces the last login's grace period

Status: fixed.

**Found by.** An independent tester of the fix of [bug 347](347-stale-login-in-an-outage.md).

**Symptom.** A link between two gateways delivered nothing for 2.5 s. Afterwards, a session's orders were canceled, or kept, by the setting of its second last login.

**Cause.** A gateway dated a peer's copy of a held login from its arrival. The partition then took that login for a newer one with a stale number.

**First fix.** A gateway probes each peer for the offset of its clock, as it does a primary, and says when it sent the copies. A stale login counts as newer only by the earliest time that this allows ([bug 389](389-login-copy-dated-early.md)).

**Fix.** A login counts only where it was confirmed, and the member is told where that is ([logins-and-resends](../logins-and-resends.md)). That replaces the stored and copied logins.

**Test.** `LoginConfirmationTest.shouldNotTakeADelayedEarlierLoginForALaterOne`.

**Cost.** None.

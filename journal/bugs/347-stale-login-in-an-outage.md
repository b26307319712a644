# Bug 347: A restarted client's login in an outage never sets its grace period

Status: fixed.

**Found by.** An independent tester.

**Symptom.** With all partitions down, a restarted client logged in with number 1 and a grace period, was accepted, and disconnected. Its order stayed open.

**Cause.** No partition could reject the stale number. The one that returned ignored the login, and had no connection to tell.

**First fix.** While no primary responds, a gateway rejects a number that a partition has reported as used. For any other, the partition now keeps the grace period of a closed
stale login that is newer than the current one, in its replicated state. That login fences nobody. If the primary finds the current login connected, it
journals that one again, which discards the stale one. So a standby keeps both its session and its setting.

Two clients' logins are ordered by their ages. An age now includes the time in the gateway's window and on the link to the primary. Without that, a delayed earlier
login replaced a later one's setting. A peer's copy needed the same ([bug 379](379-delayed-login-copy.md)).
A login that closes after it was forwarded is forwarded again as closed, and no longer counts as its own successor.

Exchanging login numbers between gateways was not chosen, because a restart of all of them loses the numbers.

**Fix.** A login counts only where it was confirmed, and the member is told where that is ([logins-and-resends](../logins-and-resends.md)). That replaces the stored and copied logins.

**Test.** `LoginConfirmationTest.shouldIgnoreTheSettingOfAStaleLoginThatNoPartitionConfirmed`.

**Cost.** None.

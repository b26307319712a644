# Bug 389: Over a slow link, the last login's copy is dated too early and discarded

Status: fixed.

**Found by.** An independent tester of the fix of [bug 379](379-delayed-login-copy.md).

**Symptom.** Replies to a gateway took 300 ms. Two clients logged in 30 ms apart during an outage, and the second one's gateway failed. The partition applied the first one's grace period.

**Cause.** The estimate of a peer's clock is too low by the reply's delay. So the copy seemed older than the other login, and `LoginFilter` discarded it despite its higher number.

**First fix.** A copy has both bounds: `closedAgeMs` gives its latest time, and `ageUncertaintyMs` adds the link's round trip. A higher number is discarded only by the latest time, and a stale
one applies only by the earliest. In between, the numbers decide.

**Fix.** A login counts only where it was confirmed, and the member is told where that is ([logins-and-resends](../logins-and-resends.md)). That replaces the stored and copied logins.

**Test.** `LoginConfirmationTest.shouldOrderTheLoginsOfAnOutageOnlyByNumber`.

**Cost.** None.

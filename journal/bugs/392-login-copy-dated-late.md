# Bug 392: over a slow link, an earlier login's copy is dated too late and replaces the last login

Status: fixed.

**Found by.** An independent tester of the fix of [bug 389](389-login-copy-dated-early.md), which caused it.

**Symptom.** During an outage, two clients logged in 80 ms apart at different gateways. The first gateway's links to its peers took 300 ms, and it then failed. Its login reached the
partition first, as a copy from a peer that had no copy of the second. The partition applied the first client's grace period, although the second had the higher number.

**Cause.** `ClientLogins` stores the latest possible time of the current login. `LoginFilter` compares the next login with that time, and takes the copy for its successor.

**Attempts.** None. Storing both bounds, and discarding a higher number only by the current login's earliest time, is left to try. The fix of bug 389 stays, since that bug needs fewer faults.

**Fix.** A login counts only where it was confirmed, and the member is told where that is ([logins-and-resends](../logins-and-resends.md)). That replaces the stored and copied logins.

**Test.** `LoginConfirmationTest.shouldOrderTheLoginsOfAnOutageOnlyByNumber`.

**Cost.** None.

# Bug 399: The last login of an outage is discarded

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** A member that had asked for cancel on disconnect during an outage was filled 8 s after it.

**Cause.** An earlier login lay in the paused primary's socket. By its arrival time, it counted as the successor of the last one.

**Fix.** A login counts only where it was confirmed, and the member is told where that is ([logins-and-resends](../logins-and-resends.md)). That replaces the stored and copied logins.

**Test.** `LoginConfirmationTest.shouldTellTheLastLoginOfAnOutageThatItIsUnconfirmed`.

**Cost.** None.

# Bug 1143: After a failover to a host whose clock is behind, FIX rejects resends of the day

Status: fixed.

**Found by.** Independent model-run testing, by reading the code behind [bug 728](728-grace-period-follows-wall-clock.md).

**Symptom.** The next primary's wall clock was 15 s behind. A resent cancel that was first sent in the day's first 15 s got a Reject, as if it were of the previous day.

**Cause.** The day's age was the new primary's wall clock less the old one's journaled time, and at least the time since the failover.

**Fix.** It is at least the monotonic time since the node learned of the day, as a backup too. For the time before a node's start, only the wall clocks are known.

**Test.** `DayAgeTest`.

**Cost.** None.

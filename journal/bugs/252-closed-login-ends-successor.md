# Bug 252: A dead program's held login ends its successor

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** The successor was terminated with "another login took over".

**Cause.** Bug 122's fix journals a closed login late, where it fenced any lower number.

**First fix.** The gateway states the age of a closed login. The primary journals it without effect if another client's has arrived within that
time. A review of the code found that a new primary had forgotten those arrivals, so the partition's state now has the time of each current login.
Across a failover, that compares the wall clocks of two primaries.

**Fix.** A gateway drops a closed login that it has not forwarded, and resends one that it has forwarded as an input without effect ([logins-and-resends](../logins-and-resends.md)).

**Test.** The three tests of `TakeoverTest` whose names begin with `shouldNotEndASuccessor`.

**Cost.** None.

# Bug 241: A replaced host that returns during an outage ends its standby

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** The standby was terminated, and the old host's mass cancel removed its orders.

**Cause.** Bug 204's check was made only at the gateway, which skips it for a partition that is down.

**Fix.** The primary makes the same check, and journals such a login without effect.

**Test.** `TakeoverTest.shouldEndAHostThatReturnsWhileThePartitionsAreDown`.

**Cost.** None.

# Bug 1167: sessions return to a stalling gateway without end

Status: fixed.

**Found by.** Independent model-run testing of the fix of bug 846.

**Symptom.** A gateway was paused for 400 ms of each second. A session left a healthy one for it five times in 100 s, and each time had 14 to 22 orders refused.

**Cause.** One answered query counted as a recovery, and a failed return changed nothing.

**Fix.** The current gateway [now decides](1166-return-queries-exhaust-descriptors.md), by the other's measured delay. Rare stalls do not show in that, so a session also gives up a gateway that has been silent for it twice.

**Test.** `GatewayReturnTest.shouldStopReturningToAGatewayThatKeepsStalling`: at most 1 and 2 returns in 144 s, against 8 and 6.

**Cost.** After a gateway's second long pause, its sessions stay where they have gone, until a saturation moves them.

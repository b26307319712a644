# Bug 1167: sessions return to a stalling gateway without end

Status: fixed.

**Found by.** Independent model-run testing of the fix of bug 846.

**Symptom.** A gateway was paused for 400 ms of each second. A session left a healthy one for it five times in 100 s, and each time had 14 to 22 orders refused.

**Cause.** One answered query counted as a recovery, and a failed return changed nothing.

**Fix.** The current gateway [now decides](1166-return-queries-exhaust-descriptors.md), by the other's measured delay. On a crowded host that still allowed a return in 100 s, and rare stalls hardly show in it. So a session also gives up a gateway that it has left for its silence.

**Test.** `GatewayReturnTest.shouldStopReturningToAGatewayThatKeepsStalling`: only the return after the restart in 144 s, against 8 and 6.

**Cost.** After a gateway's long pause or loss of power, its sessions stay where they have gone, until a saturation moves them.

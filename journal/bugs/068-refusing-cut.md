# Bug 68: A gateway whose cut refuses connections keeps its members

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** A cancel was unanswered after 10 s.

**Cause.** A refused connection was taken as proof that the other gateway was down.

**Fix.** Only replies count. The simulated network can now refuse connections.

**Test.** `GatewayIsolationTest.shouldMoveAMemberWhetherACutDropsOrRefusesPackets`.

**Cost.** See bug 3.

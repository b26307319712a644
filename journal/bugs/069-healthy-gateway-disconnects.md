# Bug 69: A healthy gateway disconnects everybody while a partition is down

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** With two replicas and the other gateway silent, orders in the other partition were canceled on disconnect.

**Cause.** The silence of all peers counted as the gateway's own isolation.

**Fix.** A gateway that reaches a replica of the partition and another primary keeps its members, unless a primary hears from the silent
gateway.

**Test.** `GatewayIsolationTest.shouldKeepAMemberWhileTwoReplicasAndTheOtherGatewayAreDown`.

**Cost.** One kind of split looks the same; see bug 3.

# Bug 261: A gateway's exit during an outage makes the others disconnect their members

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** With all replicas of a partition stopped, one of three gateways exited. The other two disconnected their members repeatedly.

**Cause.** Bug 242's fix excused only a gateway that was missing before the outage.

**Fix.** A gateway that refuses connections, and that no responsive primary hears from, counts as down. One that goes silent instead is
still taken for the other side of a split, as in the second release; see bug 3.

**Test.** `GatewayIsolationTest.shouldKeepAMemberWhenAGatewayExitsAfterAWholePartition`.

**Cost.** See bug 3.

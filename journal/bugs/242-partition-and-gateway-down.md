# Bug 242: A dead gateway makes the others take a stopped partition for a cut

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** With one of three gateways down and all replicas of a partition stopped, members were disconnected repeatedly.

**Cause.** After bug 3's change, any silent gateway might have been serving the partition.

**Fix.** A primary tells gateways how many it hears from. One that was missing before the outage does not count.

**Test.** `GatewayIsolationTest.shouldKeepAMemberWhenAWholePartitionFailsAfterAGateway`.

**Cost.** None.

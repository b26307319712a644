# Bug 231: A FIX primary stays with an isolated order gateway

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** A cancel was unanswered after 45 s, although the backups reached a working gateway.

**Cause.** Any connection to an order gateway reset the count of failures.

**Fix.** Nodes compare the partitions that they reach, not their connections.

**Test.** `PrimaryReachabilityTest.shouldCancelIfThePrimaryReachesOnlyAGatewayThatLacksThePartition`.

**Cost.** None.

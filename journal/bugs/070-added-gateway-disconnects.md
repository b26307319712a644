# Bug 70: An added gateway disconnects its members whenever a partition is down

Status: fixed.

**Found by.** An independent tester of maintenance.

**Symptom.** Its members were disconnected, and their orders canceled.

**Cause.** Gateways read the list of peers only at their start, so they neither answered nor asked an added one.

**Fix.** The list follows the cluster file.

**Test.** `GatewayIsolationTest.shouldKeepTheMembersOfAnAddedGatewayWhileAPartitionIsDown`,
`shouldAskAnAddedGatewayWhenCutOffTogetherWithOneReplica`.

**Cost.** None.

# Bug 40: two drained replicas cannot be restarted

Status: fixed.

**Found by.** An independent tester of maintenance.

**Symptom.** Each restart waited for the other to be ready.

**Cause.** The command required ready peers, although a drained one votes and counts as a copy.

**Fix.** A drained, recovered peer suffices, unless the node to restart is the set's only ready one.

**Test.** `InterruptedCommandsIT.shouldReturnTwoDrainedReplicasToService`.

**Cost.** None.

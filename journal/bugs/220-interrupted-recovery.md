# Bug 220: an interrupted recovery resumes without a notice, or never finishes

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** With two replicas emptied and the source unchanged, the set started and reused match IDs. After an interruption at the last
step, each repeat failed.

**Cause.** An emptied replica had lost its evidence of the loss and knew nothing of the recovery. The last step was not part of the test for
a finished replacement.

**Fix.** Every new directory has the recovery number, and no cold election starts unless the best journal has that recovery. That also
covers the time between the confirmations on several hosts. All local replicas are marked as halted before the first move, and a repeat
performs the last step.

**Test.** `RollbackTest.shouldElectNoPrimaryWhileARecoveryHasEmptiedTwoReplicasAndNotReachedItsSource`, and `RepeatedRecoveryIT`.

**Cost.** None.

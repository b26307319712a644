# Bug 300: A FIX primary never gives way to a backup that it cannot reach

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** The primary and one backup were cut off from the order gateways, and the primary from the other backup. A cancel stayed
unanswered.

**Cause.** A primary compared its priority only with those of the peers that it reaches.

**Fix.** A node that reaches a better backup announces a priority just below that one. The primary hands over to it, and it to the better
one.

**Test.** `PrimaryReachabilityTest.shouldCancelIfOnlyABackupThatIsCutOffFromThePrimaryReachesAGateway`.

**Cost.** That takes two handovers.

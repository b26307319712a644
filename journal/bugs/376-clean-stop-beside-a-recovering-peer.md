# Bug 376: one cut link and two clean restarts stop a partition

Status: fixed.

**Found by.** An independent tester of replication.

**Symptom.** A backup restarted while cut off from the primary, and stayed recovering. After a clean restart of the other backup, the partition had no primary until the link was restored.

**Cause.** A stopping replica left its final state only if a peer was silent. So two replicas were recovering, and the one with the best journal could not get the third vote of a cold election.

**Fix.** A recovering peer counts as down for a clean stop, and the final state goes to the recovered one. The safety of that state never depended on the third replica being down.

**Test.** `RestartAvailabilityTest.shouldResumeAfterACleanStopWhileACutLinkKeepsAnotherReplicaFromRecovering`.

**Cost.** None.

# Bug 24: a change that overlaps `next-day` puts the old day back

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** Every replica exited and none started again. Two dates could also share a day counter.

**Cause.** Nodes applied any files with a higher revision, before anyone knew whether that change had won. The register was Paxos without
the distinction between accepted and chosen.

**Fix.** Replicas first save a proposal without applying it (`ConfigAcceptor`). Nodes get it only once two replicas of every reachable
partition have accepted it, and a new day needs all partitions. The next change finishes any proposal that it finds, and the loser of a race
runs again on the winner's files. Nodes also order files by day counter first. That order alone was rejected: two plans of one new day could
still have replaced each other.

**Test.** `ConfigDistributionTest.shouldNotPutTheOldDayBack`, `shouldApplyNoDraftThatHasLostItsReservation` and
`shouldFinishADayThatWasChosenBeforeItsCommandAndAllReplicasDied`. The released test that expected an overtaken change to fail now expects
both changes in order.

The original reproduction paused `set-limits` in its draft after the day had ended. Since the fix of bug 315, that command is refused before it
writes a draft. The same steps and checks with `add-operator`, which still writes one, pass on 6cf02e0 and show the bug on fbfc45e.

**Cost.** One more round trip and sync per change. Changes that reach disjoint partitions can still replace each other; both then fail as
incomplete.

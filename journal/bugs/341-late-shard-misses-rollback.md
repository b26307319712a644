# Bug 341: a FIX shard that returns late misses a rollback

Status: fixed.

**Found by.** A review of the fix of bug 272.

**Symptom.** All three replicas of a partition are restored from a backup, and no running node or checkpoint shows it. A FIX shard that has the lost reports stays down while resting orders of
that session fill, until its stream has as many reports as before. The shard then resumed without a halt, and skipped those fills. A native session or drop copy that reconnected late skipped them too.

**Cause.** A resume position was only a report number.

**Fix.** A position carries its stream's [history](../histories.md), in the client library, in `StreamPosition` and in a FIX shard's state. A member beyond a fork gets a notice and continues; a shard halts the partition.
A position that is only a number may not, at its account's first login after a cold election, be beyond the stream's length at that election.
The first fix compared the last report's timestamp. That needed a replay from disk, and did not cover stored positions.

**Test.** `ResumeAfterRestoreTest`, `PartitionRollbackTest`, and the simulator's `RestoreScenario`.

**Cost.** 24 bytes per stream for each history, and for each epoch in which the stream has reports.

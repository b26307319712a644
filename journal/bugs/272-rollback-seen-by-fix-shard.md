# Bug 272: a rolled-back partition trades on, although a FIX shard has its lost reports

Status: fixed for a FIX shard; open for a publisher's checkpoint.

**Found by.** An independent tester of the operator's tools.

**Symptom.** All three replicas were restored from a backup, and the order gateway and the publisher restarted. Every node was ready, a FIX session's
cancels got no answer, and it later skipped a real fill.

**Cause.** The order gateway refused the shard's resume position as it does a member's, and told no one.

**Fix.** It sends that position to the primary, which halts the set if it lacks the report too. A position from before a recovery never halts it.

**Test.** `PartitionRollbackTest`. `RollbackScenarioTest.shouldHaltWhenARestartedPublishersCheckpointHasLostEntries` is an expected failure.

**Cost.** A shard whose journals are from a copy of the cluster, and ahead of the partition, halts it too. A shard that is down until the
session's stream has passed its position again shows nothing, since a position has no checksum.

A restarted publisher still discards a checkpoint that is ahead of the journal, and logs an error. Restoring three replicas and giving one publisher a
copy's files (bug 119) result in the same files everywhere. The second is a single fault, which must not halt a partition.

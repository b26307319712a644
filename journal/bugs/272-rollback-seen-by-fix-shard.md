# Bug 272: a rolled-back partition trades on, although a FIX shard or a checkpoint has its lost entries

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** All three replicas were restored from a backup, and the order gateway and the publisher restarted. Every node was ready, a FIX session's
cancels got no answer, and it later skipped a real fill.

**Cause.** The order gateway refused the shard's resume position as it does a member's, and told no one. Since the fix of bug 119, a restarted publisher discarded a checkpoint
that was ahead of the journal, because the files of a copy of the cluster have the same content.

**Fix.** It sends that position to the primary, which halts the set if it lacks the report too. A position from before a recovery never halts it.

Content cannot tell the publisher's two cases apart, but the files' origin can. A checkpoint stores its directory's ID: a hash of the host name, and of the path, inode and status change time of
an empty file. No copy of files preserves that time. If the ID matches, the publisher tells all three replicas that it has seen the checkpoint's entry, as a running one does, and keeps the checkpoint until a recovery. Otherwise it only compares and rebuilds.

**Test.** `PartitionRollbackTest`, `RollbackScenarioTest.shouldHaltWhenARestartedPublishersCheckpointHasLostEntries` and `FileSystemDiskTest`. `ForeignCheckpointTest` requires that a copy's checkpoint claims nothing.

**Cost.** 12 bytes in a checkpoint. A block-level clone of a publisher's volume counts as its own if it has the same host name and path, so one from a copy of the cluster halts the partition ([bug 356](356-copy-without-its-own-id.md)).
A directory that was moved, restored or given other permissions proves nothing until its next checkpoint. [Bug 341](341-late-shard-misses-rollback.md) covers a shard that returns late.

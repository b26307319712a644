# Bug 119: a publisher accepts the files of a copy of the cluster

Status: fixed.

**Found by.** An independent tester of storage and operations.

**Symptom.** It never became current, halted the intact partition, or published a book that never existed.

**Cause.** A copy has the same identity, and a checkpoint named only an epoch and a position. The primary took that position as evidence of
a saved entry.

**Fix.** A checkpoint has the checksums of its last journal entry and of the last ITCH block. The publisher reads that entry again, and
until it has matched, publishes no book and tells no node that it has seen an entry. If it differs, does not start at that position, or stays past a primary's end for a second, the publisher rebuilds in the same process. A replica does not take such a position for damage in its journal.

**Test.** `ForeignCheckpointTest`.

**Cost.** Checkpoint format 3, so each publisher replays the day once at the upgrade. A restarted publisher has no books, not even stale
ones, until a replica serves. A missing entry on the replica caused a needless rebuild ([bug 267](267-valid-checkpoint-discarded.md)).
A checkpoint of the publisher's own no longer revealed a rollback ([bug 272](272-rollback-seen-by-fix-shard.md)).

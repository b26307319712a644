# Bug 805: `find-order --day` fails at an earlier release's FIX snapshot

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** It failed with "the snapshot is of an earlier release", also for the member's native orders.

**Cause.** A node replays the journal instead of such a snapshot. `StoredFixShard` did not.

**Fix.** It does so too.

**Test.** `StoredFixShardTest`.

**Cost.** Each such inquiry replays the shard's whole day.

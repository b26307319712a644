# Bug 327: A FIX shard takes a partition's rollback for a loss of its own journal

Status: fixed.

**Found by.** A review of `FixState.onLink`.

**Symptom.** One partition had been down since a session's first Logon, and another was then restored from a backup. When the first returned, the session's
orders for it got ReasonCode 107.

**Cause.** A rejection for an invalid resume position can carry the number of the rejected login itself. The shard took that for a login that its journal lacks.

**Fix.** It ignores the number of that rejection. The other rejections with a number name a login with another token, and the shard uses each number for
one connection, after it is saved. So they do not occur on an ordinary day.

**Test.** `PartitionRollbackTest.shouldNotTakeTheRollbackOfAPartitionForALossOfTheShardsJournal`.

**Cost.** None.

# Bug 420: after a restore of copied files, FIX gets no notice of void fills, and ExecIDs repeat

Status: open.

**Symptom.** `data/` and `started/` were restored from a plain `tar`, as in [bug 393](393-restore-reuses-a-match-id.md). A FIX member whose fill of 30 was lost logged on with ResetSeqNumFlag, and got neither
a News nor ExecType H. Its next fill, of 44, had the ExecID of a lost report, so an order management system keeps the void fill and discards the real one as a duplicate.
Without a reset, the Logon reply has too low a MsgSeqNum, and the resent order gets busy.

**Cause.** The shard is restored with its partition, so it has no position beyond the fork, and a FIX Logon carries no history. An ExecID ends with the report sequence,
which only an operator's recovery moves to a new range: `MarketControl` moves only order and match IDs for a `HistoryInput`.

**Direction.** Put the history's ID range into the ExecID. At a session's first Logon after a cold start, send a News with the last ExecID before that start.

**Test.** `PartitionRollbackTest.shouldNotReuseAnExecIdAfterTheShardIsRestoredWithItsPartition` and `shouldAnnounceAVoidFillAfterTheShardIsRestoredWithItsPartition` are expected failures.

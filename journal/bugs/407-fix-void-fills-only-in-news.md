# Bug 407: Void fills are announced only in News text

Status: fixed.

**Found by.** A reading of the FIX order state matrices.

**Symptom.** After `recover-partition`, an order management system kept the position of the void fills, and the cancels that followed still counted them in CumQty.

**Cause.** The shard kept no record of single fills outside its message store, which is on disk.

**Fix.** Each session logs its fills in memory: report sequence, message index, order, quantity and price. A notice takes the void ones out of their orders, newest first, and stores for each a reference to
the fill's message with the order's new state. The sender combines both into ExecType H, so the ClOrdID, the match ID and the attributes come from the original even if the order has left memory.
A drop copy gets only those whose fill it has had.

| Rejected | Why |
|---|---|
| The primary reads the void fills from disk and journals them | No memory per fill, but the cancels would overtake them with the wrong CumQty, a drop copy would depend on its source's progress, and that progress must survive failovers |
| Ignoring reports until that search ends | It needs a new native login, which makes the session's orders in other partitions busy |

**Test.** `VoidFillTest` and `RecoveryNoticeTest`.

**Cost.** 32 bytes for each fill and receiving session, and for a drop copy each fill of a native session, within the session's share of memory.

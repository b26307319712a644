# Bug 705: One damaged old replica voids fills that the others have

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** The standby lagged behind the snapshot of an old replica with a damaged segment. The entries from there on were void, although two intact replicas answered.

**Cause.** The copy read only the most advanced replica, and ended at its first empty batch.

**Fix.** It goes round all replicas until none can continue. Each supplies only the prefix that it shares with the most advanced journal, so a deposed primary's tail is never copied.

**Test.** `PromotionLossTest.shouldTakeEachRangeFromAnOldReplicaThatHasItIntact` deletes another segment on each of the three.

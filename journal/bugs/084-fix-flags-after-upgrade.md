# Bug 84: After the upgrade, a replace cannot repeat its order's flags

Status: fixed.

**Found by.** An independent tester of maintenance.

**Symptom.** Its own ExecInst or SelfTradePrevention got ReasonCode 105.

**Cause.** Snapshots of format 2 lack the flags.

**Fix.** The replay of the journal recovers them. Inputs of format 3 still replay to the refusal.

**Test.** `ReleasedFormatTest.shouldKnowEarlierClOrdIdsAndFlagsAfterTheUpgrade`.

**Cost.** The first start after an upgrade replays the shard's whole day.

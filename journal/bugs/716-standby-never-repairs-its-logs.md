# Bug 716: A damaged standby replica is never repaired, and blocks a planned switch

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With one damaged segment, a standby replica stayed unready. `promote` refused, and blamed a lag, which pushed the operator toward `--old-site-is-fenced`.

**Cause.** The replica's `LogMaintainer` had only a peer that never connected.

**Fix.** Once the active site has confirmed its journal, the replica repairs both logs from that site's replicas, as they do from each other. It opens those connections only when it finds damage. The refusal of `promote` names a repair as a cause.

**Test.** `StandbyTest.shouldRepairItsLogsFromTheActiveSite`. `PromotionCampaignTest` deletes segments on sites that later become the standby.

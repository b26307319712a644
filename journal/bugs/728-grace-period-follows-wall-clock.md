# Bug 728: a FIX failover changes a grace period by the hosts' clock difference

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With 20 s of grace and a next primary whose wall clock was 15 s ahead or behind, the orders were canceled after 10 s or 30 s.

**Cause.** The new primary subtracted the old one's journaled wall clock time from its own.

**Fix.** While a period runs, the primary journals its elapsed monotonic time each second. Each serving node dates the start on its own monotonic clock from these inputs (`GracePeriodClock`), so a node that has restarted meanwhile knows it a second later. Only a node that has applied none of them while serving, as after a restart of the whole shard, uses the wall clock: nothing else has measured that time.

**Test.** `CancelOnDisconnectTest.shouldKeepTheGracePeriodIfTheNextPrimaryHasAnotherWallClock`.

**Cost.** One input per second for each running grace period.

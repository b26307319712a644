# Bug 1240: a host that returns with a lost day halts the set, or cannot start

Status: fixed.

**Found by.** A review of the fix of [bug 1205](1205-lost-day-follower-halts-partition.md), then runs on three hosts.

**Symptom.** Monday was restored, and a replica's host returned with the files of the lost Tuesday. If Tuesday had begun again, the partition halted. On Monday, or on a Wednesday that followed Monday, the replica exited.
An operator's copy of `D` on the lost day refused every command, also `status`, which its error named as the remedy.

**Cause.** `D/started` did not say which beginning of a day it was about. Data of a higher counter or another date counted as foreign, also at an old site after a promotion. Commands accepted only a later day.

**Fix.** Each row of `lost-history.csv` has a time. A data directory and a start record [keep the last one that their node knew](../lost-days.md). A node moves a lost day's data aside, and resets its record to the forked day,
so that emptied replicas cannot begin that day again. `recover-partition` takes no such journal as its source. `status`, `next-day` and `promote` update a copy from any day of the cluster.

**Test.** `SiteDataTest`, `PromotionLossTest.shouldSwitchBackToASiteWhoseLostDayHadARecoveryOrAnotherDate`, `RestoreIT.shouldUseNewNumbersOnEachDayThatTheLostClusterHadBegunAfterItsBackup`.

**Cost.** After a restore or a promotion with a loss, one more small file is synced at the start of each day.

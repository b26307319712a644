# Bug 341: a FIX shard that returns late misses a rollback

Status: open.

**Found by.** A review of the fix of bug 272.

**Symptom.** All three replicas of a partition are restored from a backup, and no running node or checkpoint shows it. A FIX shard that has the lost reports stays down while resting orders of
that session fill, until its stream has as many reports as before. The shard then resumes without a halt, and skips those fills.

**Cause.** A shard's resume position is only a report number.

**Attempts.** None. The shard would have to store a checksum of each session's last report in each partition, and get that report again at each login. Three restored disks are outside the fault model, and the shard must be down too.

**Test.** `PartitionRollbackTest.shouldHaltAPartitionThatHasReusedTheNumberOfALostReportWhileTheShardWasDown`, an expected failure.

**Cost.** None.

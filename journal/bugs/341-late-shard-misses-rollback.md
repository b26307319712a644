# Bug 341: a FIX shard that returns late misses a rollback

Status: open for a native client that sends no timestamp; fixed for FIX shards and for a running client library.

**Found by.** A review of the fix of bug 272.

**Symptom.** All three replicas of a partition are restored from a backup, and no running node or checkpoint shows it. A FIX shard that has the lost reports stays down while resting orders of
that session fill, until its stream has as many reports as before. The shard then resumed without a halt, and skipped those fills. A native session or drop copy that reconnected late skipped them too.

**Cause.** A resume position was only a report number.

**Fix.** The shard and the client library keep the timestamp of each stream's last report, and send it in `ResumeStream`. The order gateway replays that report and
compares it before it delivers any later one. A difference counts as a missing report: a shard's halts the partition, and a member's ends its session.

A position from before a recovery is not compared, since the notice says what is void. Neither is one whose report stays unreadable through 32 replays.
Otherwise an unmounted archive could block later reports that are readable. An up-to-date stream needs no disk read ([bug 380](380-stalled-archive-blocks-resume.md)).

**Test.** `PartitionRollbackTest.shouldHaltAPartitionThatHasReusedTheNumberOfALostReportWhileTheShardWasDown` and `ResumeVerificationTest`, whose
`shouldEndANewProcessWhoseStoredReportNumberWasUsedAgain` is an expected failure.

**Cost.** 8 bytes in `ResumeStream` and for each stream in a FIX snapshot. Each resumed stream replays one report, so its first live report can wait for one more round trip.

**Still open.** A client that sends no timestamp is compared by number only, and skips the reused numbers: a released library, or a new process until the first report after its stored `StreamPosition`.
Its position is the same whether it has seen the lost report or the new one, so a gateway cannot tell. A timestamp in `StreamPosition` would cover programs that store it; that was not attempted.

The recovery that follows voids the reused numbers ([bug 374](374-recovery-after-a-shards-halt.md)), unless the operator keeps them ([bug 364](364-notices-omit-lost-reports.md)).

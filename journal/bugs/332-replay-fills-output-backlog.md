# Bug 332: A replay deposes the FIX primary if all nodes sync slowly

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** With syncs of 40 to 150 ms, one session's replay of 400,000 fills made the primary step down, which disconnected every member.

**Cause.** The fix of [bug 310](310-replay-outruns-fix-disk.md) paced a replay by the journal only. One sync could save 8 MiB of reports, which become 14 MiB of output log. That
exceeds its backlog limit while a snapshot syncs that log.

**Fix.** After each MiB of replayed reports, the replaying links wait until those are applied. Other reports are not paced, because that would limit the rate of a
shard with distant backups. For a burst of those, the limits in docs/replication.md apply as before.

**Test.** `SlowDiskReplayTest`.

**Cost.** A replay waits for one save per 9,000 reports.

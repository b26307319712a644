# Bug 8: The wait of a FIX order is understated

Status: open. The 5 ms still leave out up to two syncs at their recent fastest, so an order can wait one whole slow sync uncounted.

**Found by.** A review of the documented limits against the brief.

**Symptom.** A resent order was accepted 3 s late with QueuedMicros 268. With synced journals, a simulated stall of 3 ms showed as 1,793 µs,
and orders were accepted after one of 7 ms. With backups 70 ms away and 50% jitter, an idle shard answered 1,227 of 2,000 orders with busy.

**Cause.** The age of a resent order began at the resend. For the save, the shard subtracted an estimate of its usual duration with a jitter
margin, because it could not tell a slow path from a queue. Earlier stalls widened that margin, and it was too narrow for a long path.

**Attempts.** Two stricter estimates were built: the minimum alone, and the mean. With idle backups 20 or 70 ms away, three cases accepted 0
to 642 and 0 to 1,118 of 2,000 orders, so both were reverted. So was a margin of at most twice the minimum.

**Fix.** A resend counts from its OrigSendingTime, on the member's clock; with whole seconds it is busy.

The wait of a save is measured. An acknowledgement echoes the send time of its oldest entry, and says how long the backup has held that
since it reached the socket. The rest of the round trip was on the wire, and is left out up to three times its minimum. The only other time
left out is the fastest recent sync, which is work and not a queue: counting it would refuse every FIX order on a disk that syncs in 5 ms. An
order that arrives during an earlier save is allowed a second sync, since a partition does not count its group commit either. A slower sync
counts. Backups now detect their own pauses, as the primary does.

**Why the rest stays.** An order may leave the shard only when it is saved, or a next primary could accept its ClOrdID again. A sync covers only what was written
before it began, and a journal has one in progress at a time. So with syncs of S ms and steady orders, an order waits between 0 and S ms for its own to begin, however low
the load is. The shard can only count that wait or leave it out. Counting it refuses at least (S - 5) / S of all orders of a healthy shard, 37% at 8 ms, and refusing does not
shorten the wait, because a refusal is saved too. That was built, and was bug 311. Leaving it out is bounded by the fastest recent sync, so a queue that grows is still counted.
Overlapping syncs would only move the wait into the file system, which commits one transaction at a time on ext4; that was not measured.

Reporting the whole wait in QueuedMicros without refusing on it was not built. The field is the time that counts toward the 5 ms, and the `wex check` of fbfc45e takes a value over
5,000 in an accepted order for a broken limit. With steady syncs of 8 ms, it would fail a healthy shard. A further tag would be a new feature, and would leave this one as it is.

**Test.** `ResentOrderTest`, `SyncedOverloadTest` and `OverloadTest` in `wex-fix`, which has its released jitter again, and no warm-up orders.
`SyncedOverloadTest.shouldCountTheWaitBehindASlowSyncButNotTheSyncItself` is an expected failure. While it passed, steady syncs of 8 ms made 94% of
the orders busy in one run on real processes, against 0.5% with fbfc45e.

**Cost.** Nearly every resent order gets busy, as does one that waited over 5 ms behind a gap. Uneven syncs make more orders busy
than before. An idle backup wakes every millisecond. In every replica set, an Append has 8 more bytes and its acknowledgement 24.

# Bug 8: The wait of a FIX order is understated

Status: fixed.

**Found by.** A review of the documented limits against the requirements.

**Symptom.** A resent order was accepted 3 s late with QueuedMicros 268. With synced journals, a simulated stall of 3 ms showed as 1,793 µs,
and orders were accepted after one of 7 ms. With backups 70 ms away and 50% jitter, an idle shard answered 1,227 of 2,000 orders with busy.

**Cause.** The age of a resent order began at the resend. For the save, the shard subtracted an estimate of its usual duration with a jitter
margin, because it could not tell a slow path from a queue. Earlier stalls widened that margin, and it was too narrow for a long path.

**Attempts.** Two stricter estimates were built: the minimum alone, and the mean. With idle backups 20 or 70 ms away, three cases accepted 0
to 642 and 0 to 1,118 of 2,000 orders, so both were reverted. So was a margin of at most twice the minimum.

A third design measured the wire in each acknowledgement, and left out up to two syncs at their fastest. An order could then still wait one whole slow sync uncounted.

**Fix.** A resend counts from its OrigSendingTime. With the [two limits](../two-order-limits.md), nothing of a save is estimated: all of it counts toward the deadline, and none toward the 5 ms.

**Test.** `ResentOrderTest`, and in `SyncedOverloadTest`: `shouldCountTheWaitBehindASlowSyncButNotTheSyncItself` and `shouldCountASlowSyncTowardTheDeadlineOnly`.

**Cost.** Syncs of more than about 12 ms need a higher `transit_allowance_ms`.

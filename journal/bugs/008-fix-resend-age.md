# Bug 8: The wait of a FIX order is understated

Status: open.

**Found by.** A review of the documented limits against the brief.

**Symptom.** A resent order was accepted 3 s late with QueuedMicros 268. That part is fixed. Still open: the usual save time of the shard,
with its jitter margin, is left out of the 5 ms. With synced journals, a simulated stall of 3 ms showed as 1,793 µs, and orders were
accepted after one of 7 ms.

The margin also errs the other way. With backups 70 ms away and 50% jitter, an idle shard answered 1,227 of 2,000 orders with busy;
`OverloadTest.shouldRefuseNothingBecauseOfTheJitterOfDistantBackups` is an expected failure for that.

**Cause.** The age of a resent order began at the resend. For the save, the shard subtracts the recent minimum plus a margin of up to that
minimum plus 5 ms, because it cannot tell a slow path from a queue.

**Attempts.** A resend now counts from its OrigSendingTime, on the member's clock; with whole seconds it is busy. For the save, two stricter
estimates were built: the minimum alone, and the mean. With idle backups 20 or 70 ms away, three cases accepted 0 to 642 and 0 to 1,118 of
2,000 orders, so both were reverted. So was a margin of at most twice the minimum, with which one such case refused 83 orders in one of six
seeds.

**Test.** `ResentOrderTest`. `SyncedOverloadTest.shouldRefuseAnOrderThatQueuedPastTheLimitAfterEarlierJitter` and
`OverloadTest.shouldReportTheWholeWaitOfAFirstOrderWithoutSyncs` in `wex-fix` are expected failures.

**Cost.** Nearly every resent order gets busy, as does one that waited over 5 ms behind a gap.

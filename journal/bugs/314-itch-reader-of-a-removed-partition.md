# Bug 314: a day with fewer partitions cuts off a lagging ITCH reader

Status: fixed.

**Found by.** An independent tester.

**Symptom.** With two partitions, a connected ITCH reader of partition 1 was over 5 s behind. `next-day --partitions 1` succeeded without a wait or a warning.
The reader got 3,333 of 20,209 Add Orders and no End of Session, and the remaining publisher refused its session. With `--partitions 2` it got everything.

**Cause.** `BacklogPoller` counts an ITCH session as complete once one publisher has stored its end, because that publisher serves it on later days.
The publishers of a removed partition exit after 5 s instead.

**Fix.** `next-day` asks the publishers of removed partitions for their readers, and treats them like other lagging readers. One is complete once it has closed
its connection after End of Session. A publisher also closed 2 s after writing End of Session, with the send queue still full. Those 2 s now begin when the
reader's host has acknowledged it, and until the day changes a heartbeat keeps the connection open.

**Test.** `NextDayDeliveryIT.shouldAwaitALaggingItchReaderOfARemovedPartition`.

**Cost.** A reader that sends heartbeats after End of Session instead of closing delays its publisher's rollover by up to 5 s, and counts as lagging if its partition
is removed. An account that read a removed partition and left before its end is named in the warning. Readers of earlier days' sessions are not awaited.

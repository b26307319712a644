# Bug 314: a day with fewer partitions cuts off a lagging ITCH reader

Status: open.

**Found by.** An independent tester.

**Symptom.** With two partitions, a connected ITCH reader of partition 1 was over 5 s behind. `next-day --partitions 1` succeeded without a wait or a warning.
The reader got 3,333 of 20,209 Add Orders and no End of Session, and the remaining publisher refused its session. With `--partitions 2` it got everything.

**Cause.** `BacklogPoller` counts an ITCH session as complete once one publisher has stored its end, because that publisher serves it on later days.
The publishers of a removed partition exit after 5 s instead.

**Attempts.** None. For a partition that the new day removes, connected readers would have to count as a backlog.

**Test.** None.

**Cost.** None.

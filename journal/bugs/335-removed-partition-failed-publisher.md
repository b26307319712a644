# Bug 335: a day with fewer partitions cuts off the reader of a failed publisher

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** A lagging ITCH reader's publisher was killed just before `next-day --partitions 1`. The command neither waited nor warned. The reader
had 23,497 of 40,501 executions and no End of Session.

**Cause.** The fix of [bug 314](314-itch-reader-of-a-removed-partition.md) ignored publishers that did not answer, and so their readers.

**Fix.** Those readers have `--timeout` seconds to move to another publisher, where they are awaited. The warning names the failed publisher.

**Test.** `NextDayDeliveryIT.shouldAwaitAndNameTheReadersOfARemovedPartitionsFailedPublisher`.

**Cost.** A publisher that is down delays the removal of its partition by 30 s. A reader that takes longer to move is only covered by the warning.

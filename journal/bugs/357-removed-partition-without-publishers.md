# Bug 357: removing a partition whose publishers are down leaves its ITCH session without an end

Status: fixed.

**Found by.** A review of the fix of [bug 284](284-paused-publishers-miss-the-end.md).

**Symptom.** `next-day --partitions` removed a partition while all of its publishers were down. The command warned and succeeded. No node ever served that session's
End of Session, or its events since the publishers stopped; only the journal had them.

**Cause.** A removed partition has neither publishers nor replicas on the next day, and `next-day` does not wait for nodes that are down.

**Fix.** As for a lagging reader, the command ends the day in the journals and then fails once, before it discards anything. A publisher that is started
then serves the end. So does one on the next day, if the repeat omits `--partitions`.

An unchanged repeat removes the partition with a warning, which is [bug 365](365-repeat-removes-partition-without-publishers.md).

**Test.** `NextDayDeliveryIT.shouldNotRemoveAPartitionWithoutEndingItsItchSession` and `shouldRemoveAPartitionWhosePublishersAreDownOnlyWhenTold`.

**Cost.** One failure of `next-day` in that case.

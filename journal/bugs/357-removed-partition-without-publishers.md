# Bug 357: removing a partition whose publishers are down leaves its ITCH session without an end

Status: open.

**Found by.** A review of the fix of [bug 284](284-paused-publishers-miss-the-end.md).

**Symptom.** `next-day --partitions` removes a partition while all of its publishers are down. The command warns and succeeds. No node ever serves that session's
End of Session, or its events since the publishers stopped; only the journal has them.

**Cause.** A removed partition has neither publishers nor replicas on the next day, and `next-day` does not wait for nodes that are down.

**Attempts.** None. Failing the first `next-day` in this case, as for a lagging reader, is left to try. Release fbfc45e promises that the command does not wait
for a node that is down, so its repeat would still have to proceed. An operator avoids the case by starting a publisher first.

**Test.** `NextDayDeliveryIT.shouldNotRemoveAPartitionWithoutEndingItsItchSession`, an expected failure.

**Cost.** None.

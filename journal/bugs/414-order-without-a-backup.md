# Bug 414: An idle primary sequences an order 100 ms after both backups died

Status: fixed.

**Symptom.** The order was filled 13 s later, when a backup had returned.

**Cause.** Until its socket closes, a backup counted as alive for its election timeout, which recent pauses lengthen to as much as 800 ms. An idle partition has no overdue entry that would show the stall.

**Fix.** A primary admits nothing while each backup's next heartbeat is later than the deadline allows: 40 ms after the last one, by default.

**Test.** `DeadlineTest.shouldRefuseAnOrderOnAnIdlePartitionWhoseBackupsAreSilent`.

**Cost.** An order within those 40 ms still waits out the stall, as in [bug 10](010-orders-in-a-stall.md).

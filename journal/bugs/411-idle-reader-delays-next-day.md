# Bug 411: A connected member that reads nothing delays next-day by minutes

Status: fixed.

**Found by.** An independent tester who acted as an operator.

**Symptom.** `next-day` waited 300 s and failed, and its repeat waited again.

**Cause.** The wait did not tell a slow reader from one that does not read.

**Fix.** Nodes report how many bytes the reader's host has acknowledged, while the backlog waits for the reader and not for a replica. After 9 s with less than 4 KiB of progress, the reader is only named in the warning. The count of missing reports would not do: a FIX session's falls only when it answers the last TestRequest.

**Test.** `DeliveryWaitTest.shouldAwaitAReaderOnlyWhileItReadsMoreThanHeartbeats` and `NextDayDeliveryIT.shouldNotAwaitConnectedMembersThatReadNothing`.

**Cost.** A reader that needs more than 9 s for the contents of its own receive buffer counts as not reading.

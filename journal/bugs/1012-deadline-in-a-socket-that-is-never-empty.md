# Bug 1012: Fresh orders miss their deadline in a socket that is never empty

Status: fixed.

**Found by.** A review.

**Symptom.** A client that states no deadlines got `BUSY` for every order once its socket had not been empty for 30 ms, even with a backlog of only 2 ms. That includes FIX members and the libraries of the first three releases.

**Cause.** The unread length at the end of a slice advanced only the start of the queue limit. The deadline still started when the socket was last empty.

**Fix.** It advances both, by the same rule as an empty socket: the deadline's start stays while older input may wait at the sender.

**Test.** `ArrivalEstimatorTest.shouldStartTheDeadlineInASocketThatIsNeverEmptyByItsUnreadLength`.

**Cost.** None. A backlog of 32 KiB still keeps its age until the socket is empty; [measurements](../exact-dating.md#options) show what that overcharges.

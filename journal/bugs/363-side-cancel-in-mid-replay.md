# Bug 363: A mass cancel with a Side that finds no order in mid-replay waits for another partition

Status: fixed.

**Found by.** A review of the fix of bug 13. An independent tester of FIX showed it on real processes, as bug 369.

**Symptom.** After a loss of the FIX journals, a mass cancel of one side of one symbol arrived before that symbol's replay had ended, and covered no order. Its report waited for a partition
that was down, and so did the reports of later mass cancels with a Side.

**Cause.** The state machine does not know a symbol's partition. It learned that the partition was replayed only from a covered order.

**Fix.** It also learns that from the answer to the request's digest marker, which a partition gets only after its replay. A session past its limits now sends that marker too, before the replay.

**Test.** `HeldCancelTest.shouldReportASideCancelWithoutOrdersThatPrecedesTheReplayWhileAnotherPartitionIsDown`.

**Cost.** None.

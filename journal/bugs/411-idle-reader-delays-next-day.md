# Bug 411: A connected member that reads nothing delays next-day by minutes

Status: a stated limit.

**Found by.** An independent tester who acted as an operator.

**Symptom.** `next-day` waits 300 s and fails, and its repeat waits again.

**Cause.** The wait does not tell a slow reader from one that sends heartbeats and reads nothing.

**Attempt.** Release 0.4.0 gave up on a reader whose host had acknowledged less than 4 KiB in 9 s. That discarded the reports of members that were reading, in [bug 721](721-next-day-misjudges-proxied-reader.md) and [bug 1200](1200-next-day-abandons-slow-reader.md),
which shows why a sender cannot tell the two apart. The command names the reader after 5 s, and the operator can repeat it with a lower `--delivery-timeout`.

**Test.** `NextDayDeliveryIT.shouldAwaitConnectedMembersThatShowNoProgress` asserts the wait and the repeat.

# Bug 355: a publisher without the ended day's directory never serves its ITCH session

Status: fixed.

**Found by.** An independent tester of the fix of [bug 284](284-paused-publishers-miss-the-end.md).

**Symptom.** After an upgrade from d91f78b, one publisher was not started until after `next-day`. It rejected the ended session for good, while the other served it.
So does one that has lost its disk, or was down for that whole day. If that applies to all publishers of a partition, the session gets no End of Session, and only the journal has its last events.

**Cause.** A publisher finds the session to complete by the identity file of its own earlier directory. The first release wrote none. It looks only at the latest one,
so a session that it has not completed by the end of the next day also stays unfinished.

**Fix.** A publisher that has no directory of the previous day takes that day from `ended-days.csv`. When a reader's login names the session, it replays the replicas' journal into `previous-day` in its
current directory. Starting at once would make every added or replaced publisher replay a whole day during trading. An older session is still served only by a publisher that has its directory.

**Test.** `NextDayDeliveryIT.shouldEndTheItchSessionOfAPublisherThatLostItsDisk`.

**Cost.** An authenticated reader can make such a publisher replay the previous day once, which takes the memory of a second matcher and the disk space of that day's `itch.log`. That also applies after an operator has
removed the publisher's directory of that day, while two replicas have theirs.

Three further refusals, and the memory of that replay, were [bug 1126](1126-ended-session-is-refused-or-called-replaced.md) and [bug 1127](1127-session-rebuild-is-a-third-matcher.md).

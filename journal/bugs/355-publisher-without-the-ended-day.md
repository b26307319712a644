# Bug 355: a publisher without the ended day's directory never serves its ITCH session

Status: open.

**Found by.** An independent tester of the fix of [bug 284](284-paused-publishers-miss-the-end.md).

**Symptom.** After an upgrade from d91f78b, one publisher was not started until after `next-day`. It rejected the ended session for good, while the other served it.
So does one that has lost its disk, or was down for that whole day. If that applies to all publishers of a partition, the session gets no End of Session, and only the journal has its last events.

**Cause.** A publisher finds the session to complete by the identity file of its own earlier directory. The first release wrote none. It looks only at the latest one,
so a session that it has not completed by the end of the next day also stays unfinished.

**Attempts.** None. `ended-days.csv` names the day, so the replay could start in a new directory. But then every added or replaced publisher would replay the whole
previous day during trading, and would recreate a directory that an operator has removed. Doing that only if no other publisher has the session is left to try.

**Test.** `NextDayDeliveryIT.shouldEndTheItchSessionOfAPublisherThatLostItsDisk`, an expected failure.

**Cost.** None.

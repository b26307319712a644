# Bug 903: `wex check` calls a run clean that it excused or did not check

Status: fixed.

**Found by.** A review.

| Symptom | Fix | Test |
|---|---|---|
| Without journals, the verdict was `Safety: clean` although durability was not checked | The verdict says so | `HistoryCommandsTest` |
| A cancel that was answered a minute late was clean | `CANCEL_WAIT` fails a cancel that waits through five seconds in which its partition answers the same history's other requests. Other waits over 5 s are counted | `CancelWaitTest` |
| After a login, any answer to a cancel of an earlier order was taken for one that an auction had deferred, also without an auction. So an invented cancel passed | The digest lists those answers, and the journal's replay must find each deferred | `JournalPromisesTest.shouldCatchAnInventedCancelOfAnEarlierLoginsOrder` |
| An auction's fill never broke `CANCEL_FINALITY` | It does after the answer of a mass cancel that covers the order, since a mass cancel does not pass a running auction | `CancelFinalityTest.shouldAllowAnAuctionsFillOnlyBeforeTheMassCancelsAnswer` |
| The time for which the subscribers' thread read nothing extended a catch-up without bound | More than a second of it in one catch-up fails `FEED_CATCH_UP`, with a message that names the reader | `FeedPromisesTest.shouldNotCallACatchUpClean...` |

**Cause.** The third and fourth exemptions were added when simulated auctions failed the check, and were as wide as was convenient.

**Why 5 s.** It has to cover the detection of a frozen or cut-off gateway, the move to another, and the longest auction. Only the history's own answers show that a partition could be reached: a journal does not show that every gateway was down.

**Cost.** A starved load generator now fails the check. A FIX session's long waits are only counted, because nothing in a history shows that its shard was up. So are those of a history with one session.

`wex chaos --no-speed-limits` leaves `CANCEL_WAIT` out, like the other limits that need free cores. That followed a run with about eight runnable threads per CPU, in which cancels from its first seconds waited 7 s around a gateway's kill. [Its trace](../leads-members.md#cancels-that-waited-7-s) shows three failovers in a row.

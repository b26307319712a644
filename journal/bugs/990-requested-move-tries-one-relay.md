# Bug 990: a requested move tries only one relay

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A lagging relay requested a move, two others lagged too, and one was current. 38 of 40 clients needed over a second, and the last 4.2 s.

**Cause.** The fix of bug 610 made one attempt, at the next server of the list, and doubled the delay after each. The request does not say which relay is fresh.

**Fix.** While a move is requested, a failed attempt starts the next at once, until every other server has been tried.

**Test.** `RequestedMoveTest.shouldTryEveryRelayInOneMove`.

**Cost.** A requested move that finds no fresh relay makes one attempt per relay instead of one. A relay that does not answer at all still delays the move by an attempt's timeout.

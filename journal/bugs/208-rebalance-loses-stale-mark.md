# Bug 208: a relay that returns to its planned parent keeps an old book unmarked

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** 10 s after the publisher failed, a subscriber had sequence 5 of 6 with `stale=False`.

**Cause.** A move between ready parents marks nothing. The new parent lost its upstream before it had the book, so it sent neither an image
nor a mark.

**Fix.** A relay knows which books its present parent has not sent yet, and marks those stale when that parent becomes unready.

**Test.** `StaleMarkTest.shouldMarkBooksStaleIfThePlannedParentLosesItsUpstreamBeforeItHasThem`.

**Cost.** None.

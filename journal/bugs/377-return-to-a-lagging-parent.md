# Bug 377: a relay that returns to a lagging parent serves frozen books

Status: fixed.

**Found by.** An independent tester of the fix of [bug 372](372-old-books-behind-a-slow-path.md).

**Symptom.** The path from the publishers to a first-tier relay had a delay of 3 or 6 s. Its child moved to a healthy parent, returned to the planned one within 2 s, and then showed
unmarked books for the whole delay.

**Cause.** A parent withholds books that are older than its child's, and so their marks too. Its replies to the child's probes still confirmed them.

**Fix.** A new parent's confirmations count only once it has replaced or marked every book. A status now has the server's lag, so a child returns only to a fresh parent, and
the readers of a lagging one [move gradually](../feed-freshness.md). The first fix only marked the books, and left the readers where they were.

**Test.** `StaleMarkTest.shouldMarkBooksStaleThatALaggingNewParentCannotReplace` and `shouldNotReturnToALaggingParent`; `FreshnessTest`.

**Cost.** None.

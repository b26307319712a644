# Bug 377: a relay that returns to a lagging parent serves frozen books

Status: open for the choice of the parent. The books are now marked.

**Found by.** An independent tester of the fix of [bug 372](372-old-books-behind-a-slow-path.md).

**Symptom.** The path from the publishers to a first-tier relay had a delay of 3 or 6 s. Its child moved to a healthy parent, returned to the planned one within 2 s, and then showed
unmarked books for the whole delay.

**Cause.** A parent withholds books that are older than its child's, and so their marks too. Its replies to the child's probes still confirmed them.

**Fix.** A book that the new parent has not replaced is marked when the last confirmation of the old parent is a second old.

**What remains.** A lagging relay stays ready, so its children and subscribers stay or return, with stale books, although another relay is current. Reporting the lag as a missing partition
would move them. In a surge it would also move a whole relay's subscribers to a sibling that is about as loaded, and that could not be measured at scale. It was not built.

**Test.** `StaleMarkTest.shouldMarkBooksStaleThatALaggingNewParentCannotReplace`. `shouldNotReturnToALaggingParent` is an expected failure.

**Cost.** None.

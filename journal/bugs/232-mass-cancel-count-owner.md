# Bug 232: orders count for another mass cancel than the manual says

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** With a mass cancel of one symbol and a later one of all, the counts were 2,744 and 256. Their sum was right.

**Cause.** The matcher preferred the mass cancel that names the symbol, and the manual the one that covers the highest IDs.

**Fix.** Under rules 3 an order counts for the oldest unfinished mass cancel that covers it, which a retried mass cancel needs too. The
manual says that, and describes rules 2 as they were.

This bug alone needed only the manual corrected. The rule changed for bug 85, whose retried mass cancel split its count.

**Test.** `RetriedMassCancelTest.shouldCountEveryOrderInTheFirstAnswer`, and `ReferenceEquivalenceTest` for mixed scopes.

**Cost.** A session's mass cancel is answered only after its earlier ones. It still takes effect at once.

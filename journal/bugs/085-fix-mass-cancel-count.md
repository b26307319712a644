# Bug 85: A mass cancel reports too few orders after a gateway failure

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** TotalAffectedOrders was 29,744 of 30,000.

**Cause.** The resent copy ran a step of its own, and its answer had those 256 orders.

**Fix.** By matching rules 3, a session's mass cancels run in order, and an order counts for the oldest that covers it. So the first answer
has the whole count.

**Test.** `RetriedMassCancelTest`.

**Cost.** None.

# Bug 745: `setQuote` takes liquidity, or converts an on-close order

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** An ordinary order on that side was repriced and traded as the aggressor. An on-close order was replaced, and the book had no quote.

**Cause.** It replaced the side's oldest order, and a replace keeps the flags and the time in force.

**Fix.** It replaces only an order that this tracker entered as post-only for the day, and cancels the others. A quantity of 0 now also cancels while another partition is down. At first it skipped pending orders, and [bug 743](743-tracker-shows-an-open-order-as-refused.md) keeps an order pending for that whole outage; it now skips only those with an unanswered cancel.

**Test.** `OrderTrackerTest.shouldNotTurnAnotherOrderIntoAQuote`, `shouldWithdrawAQuoteWhoseReplaceIsUndecidedWhileAnotherPartitionIsDown` and `shouldWithdrawAQuoteWhileAnotherPartitionIsDown`.

**Cost.** No report shows an order's flags, so a restarted program enters its quotes anew and loses their priority.

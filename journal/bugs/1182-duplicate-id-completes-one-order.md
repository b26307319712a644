# Bug 1182: `find-order` completes only the first order that an ID names

Status: fixed.

**Found by.** Independent model-run testing, by reading.

**Symptom.** An ID was used for a replace of one order, and again for another. The answer had the second order's refusal, but none of its other events, and no warning.

**Cause.** The second search used only the first event's order.

**Fix.** Each order that an event names is searched.

**Test.** `OrderHistoryTest.shouldCompleteEachOrderThatADuplicateIdNames`.

**Cost.** An ID that names more than 100 orders needs a time range.

# Bug 743: `OrderTracker` shows an open order as refused

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** An order's answer was lost, and its resend got `UNAVAILABLE`. The object that `enter` had returned stayed refused while the order traded.

**Cause.** The tracker took that answer as final, and made a second object for the first copy's reports.

**Fix.** After `UNAVAILABLE`, a request stays pending until its first copy's answer arrives or the session has caught up.

**Test.** `OrderTrackerTest.shouldKeepAnOrderPendingWhoseResendIsUnavailable` and `shouldShowInEachReturnedOrderWhatItsReportsSay`.

**Cost.** An order that never arrived stays in `getOrders()` until all partitions are up.

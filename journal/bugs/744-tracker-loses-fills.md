# Bug 744: `getExecutedQuantity()` loses the fills that cross a replace

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** 600 shares traded while a replace to 100 was in flight. The order showed 100 executed.

**Cause.** The figure was the latest total less the open shares.

**Fix.** It is the sum of the fills.

**Test.** `OrderTrackerTest.shouldCountTheFillsThatCrossAReplace` and `shouldShowInEachReturnedOrderWhatItsReportsSay`.

**Cost.** None.

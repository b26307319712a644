# Bug 765: Correcting a wrong date lifts Rule 201

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After a fall of 10%, `next-day` with a wrong date and then with the right one left the following day unrestricted.

**Cause.** `next-day` carried over only the restrictions that the ending day had triggered, so any date used one up, a skipped holiday too.

**Fix.** If the ending day has had no order, every restriction in effect carries over.

**Test.** `ShortSaleInheritanceTest.shouldUseUpThePreviousDaysRestrictionOnlyOnADayWithOrders` and `RenamedSymbolIT`.

**Cost.** A day on which the market opens but accepts no order prolongs a restriction by a day.

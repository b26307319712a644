# Bug 804: A break after the close changes another symbol's official close

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After the close, an untraded symbol got a new reference price for a split. A break in another symbol then rewrote `prices.csv` with that price as the day's close.

**Cause.** Each export took the current reference prices and listings.

**Fix.** The matcher records each symbol's reference price and listing at the close. The first fix kept the rows of the previous export, which caused [bug 1185](1185-repeated-date-keeps-void-closes.md).

**Test.** `OfficialPricesTest`, `ClosingFilesIT`.

**Cost.** See that bug.

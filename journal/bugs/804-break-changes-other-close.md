# Bug 804: A break after the close changes another symbol's official close

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After the close, an untraded symbol got a new reference price for a split. A break in another symbol then rewrote `prices.csv` with that price as the day's close.

**Cause.** Each export took the current reference prices and listings.

**Fix.** A repeated export keeps the earlier rows of the symbols without a trade, also of those that have been delisted since.

**Test.** `OfficialPricesTest`.

**Cost.** A symbol that is listed after the close still gains a row, and one whose only trades are broken takes its current reference price.

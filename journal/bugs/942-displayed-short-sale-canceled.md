# Bug 942: An auction cancels a short sale whose shares are all displayed

Status: fixed.

**Found by.** Independent testing of the fix of [bug 763](763-auction-fills-restricted-short-sales.md).

**Symptom.** Under Rule 201, a short sale of 500 with a display quantity of 500 was canceled with `SHORT_SALE_PRICE`. Without that attribute, it traded.

**Cause.** The screening asked for the order's queue, not for its undisplayed shares.

**Fix.** A reserve order whose slice has all its open shares counts as displayed.

**Test.** `AuctionScreeningTest.shouldTradeAReserveShortSaleWhoseSliceHasAllItsShares`.

**Cost.** None.

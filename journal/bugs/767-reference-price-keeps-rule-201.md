# Bug 767: A new reference price keeps a break from lifting Rule 201

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After `set-reference-price`, the break of the only triggering trade left the symbol restricted for two days.

**Cause.** A new trigger price made the restriction final, because the matcher could no longer tell which earlier trades had triggered it.

**Fix.** Under rules 5, the matcher keeps each earlier trigger price with the number of the last trade under it.

**Test.** `ShortSaleRestrictionTest.shouldJudgeABrokenTradeByTheReferencePriceOfItsTime`.

**Cost.** Snapshot format 6.

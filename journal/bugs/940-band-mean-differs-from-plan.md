# Bug 940: The price bands omit the auction, and can follow an odd lot

Status: fixed.

**Found by.** A review against the limit up-limit down plan.

**Symptom.** An opening at $10.00 and one trade at $10.40 gave a band reference of $10.40, not $10.20. A break with no round lot in the mean moved the reference to the last trade, also an odd lot.

**Cause.** The mean started empty with continuous trading, and the last price was the only fallback.

**Fix.** Under rules 5, the auction counts as one trade of the mean until all of it is broken. If the last trade is an odd lot, a break returns to the reference from before the mean's trades moved it.

**Test.** `PriceBandsTest.shouldCountTheOpeningAuctionAsOneTradeUntilAllOfItIsBroken` and `shouldNotMoveTheBandsToAnOddLotAfterABreak`.

**Cost.** Snapshot format 6. The matcher keeps no history, so if the broken trade is older than the mean and an odd lot has followed it, the bands stay where they are.

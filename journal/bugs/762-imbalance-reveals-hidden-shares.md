# Bug 762: A one-share on-close order reveals hidden and reserve orders

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** In continuous trading, any member could make the feeds publish the price and size of a hidden or reserve order, without a trade.

**Cause.** The closing imbalance included all resting shares. Likewise, an IOC order was canceled with `PRICE_BAND` or `PRICE_COLLAR` if only a hidden order lay beyond the stop.

**Fix.** Under rules 5, both use only the displayed shares in continuous trading. While a symbol collects, its imbalance still includes all shares, as Nasdaq's rules 4752 and 4753 do (from memory; their text was not available).

**Test.** `ImbalanceTest.shouldPublishTheSameFiguresWithAndWithoutHiddenSharesInContinuousTrading` and `PriceBandsTest.shouldNotRevealAHiddenOrderBeyondABandInTheReasonOfACancel`.

**Cost.** The closing auction can trade more, and at another price, than was indicated.

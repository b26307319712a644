# Bug 763: An auction fills restricted short sales at or below the bid

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** On-close short sales from before the trigger of Rule 201, or from before a rise of the bid, traded at or below the best bid.

**Cause.** The price test ran only at an enter or replace.

**Fix.** Under rules 5, an auction whose price is at or below the best displayed bid first cancels the short sales with undisplayed shares that would trade, and is priced again. See [auction-screening.md](../auction-screening.md).

**Test.** `AuctionScreeningTest`.

**Cost.** A restricted symbol's auction reads its executable sells once more.

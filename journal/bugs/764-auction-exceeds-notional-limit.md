# Bug 764: Orders that wait for an auction bypass the notional limit

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With a limit of $100,000, an on-close sell of 5 million shares at $0.01 traded for $500 million.

**Cause.** Such an order was valued at its limit price, since it reaches no resting order on arrival.

**Fix.** Under rules 5, a waiting sell is valued at no less than the last price. An auction also cancels each order that its own price takes above the limit. See [auction-screening.md](../auction-screening.md).

**Test.** `AuctionScreeningTest`.

**Cost.** Where any member has that limit, each auction reads its executable sells and market buys once more.

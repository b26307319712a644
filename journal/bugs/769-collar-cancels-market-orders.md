# Bug 769: A new issue opens on 100 shares and cancels its market buys

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With 50,000 shares bid at market and most offers beyond the auction collar, 100 traded and the rest were canceled. A limit buy would have extended the auction.

**Cause.** Only day limit orders counted for an extension.

**Fix.** Under rules 5, any remaining buy and sell that cross extend it. A market order counts only up to the symbol's price collar, if there is one.

**Test.** `AuctionRulesTest.shouldExtendWhileOnlyTheAuctionCollarKeepsAMarketOrderFromFilling` and `shouldNotExtendForAMarketOrderThatThePriceCollarStops`.

**Cost.** Without a price collar, a distant quote that is the only one left delays the opening until the auction collar reaches it, and can then set the price.

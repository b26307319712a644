# Bug 943: A symbol keeps waiting for a superseded auction time

Status: fixed.

**Found by.** Independent testing of the fix of [bug 768](768-market-reopening-cannot-move-earlier.md).

**Symptom.** After `resume --market --auction-in 3000`, another halt and a plain `resume --market` left every symbol collecting. So did a new time, for a symbol that had its own halt just then.

**Cause.** Only a resumption that scheduled an auction replaced the earlier time.

**Fix.** Under rules 5, every end of a halt clears the time that its own kind of resumption has set: the market's in all symbols, or one symbol's.

**Test.** `AuctionRulesTest.shouldEndTheTimeOfTheMarketsPreviousResumptionAlsoWithoutANewOneAndInAHaltedSymbol` and `shouldEndTheTimeOfASymbolsPreviousResumptionAlsoWithoutANewOne`.

**Cost.** None.

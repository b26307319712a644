# Bug 768: A market-wide reopening cannot be moved earlier

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A second `halt --market` and `resume --market --auction-in 3` succeeded, but the symbols kept the later time of the first.

**Cause.** A symbol had one time for its auction. The market's resumption only postponed it, so as not to advance a new issue.

**Fix.** Under rules 5, a symbol has its own time and the market's, and waits for both. Neither runs during a halt any more, which could start an auction without any collection.

**Test.** `AuctionRulesTest.shouldLetTheMarketsResumptionAdvanceItsOwnAuctionsButNotOneSetForASymbol` and `shouldNotCountTheTimeOfAHaltAsCollection`.

**Cost.** Snapshot format 6.

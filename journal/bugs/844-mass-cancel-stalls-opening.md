# Bug 844: A mass cancel during the opening stalls the partition

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With 30,000 sessions and one unfinished mass cancel, 4,000 auctions took 4 to 5 s instead of 0.1 s.

**Cause.** Each auction visited every session ID to find covered orders.

**Fix.** `CoveredOrderRemover` reads the symbol's orders or the canceling sessions, whichever are fewer, once per auction. Reading only the canceling sessions would have left the same cost after a gateway's failure.

**Test.** `AuctionCostTest.shouldRunAuctionsInATimeThatDoesNotGrowWithTheSessionsThatMassCancel`.

**Cost.** None. The reports are the same.

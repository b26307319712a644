# Bug 712: A planned switch during the close drops the remaining closing auctions

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Crossing on-close orders of the symbols whose auction had not begun expired untraded, although `promote` reported no loss.

**Cause.** The fork halts the market, and a halt during the close cancels the pending auctions. It also replaced the reason of an earlier halt, such as a circuit breaker.

**Fix.** A lossless fork's `HaltInput` is `precautionary`: it has no effect during the close, or on a halted market. After a loss the halt stays unconditional, because a kept order may have been canceled.

**Test.** `AuctionRulesTest.shouldFinishTheCloseDespiteThePrecautionaryHaltOfAPlannedSwitch` and `shouldHaltAnOpenMarketAsAPrecautionAndKeepTheReasonOfAHaltedOne`.

**Cost.** One field in version 5 of `HaltInput`.

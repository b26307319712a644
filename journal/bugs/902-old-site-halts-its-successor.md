# Bug 902: An old site that returns with its own beginning of the day halts its successor

Status: fixed.

**Found by.** The simulator, in `PromotionCampaignTest`.

**Symptom.** A standby that was a day behind was promoted, and began the day that the lost site had begun too. When that site returned as the standby, the active partition halted for lack of a saved entry.

**Cause.** Both days have the same identity, and both journals start in the first epoch. Since bug 707 a standby presents its last saved entry, and no recovery in the active journal voided it.

**Fix.** The successor [renumbers](../lost-days.md) such a day. Each replica records the number from which its day starts, and a standby whose configuration has another sets its data aside before it follows. [Bug 1240](1240-lost-day-host-halts-or-exits.md) replaced that comparison.

**Test.** `PromotionLossTest.shouldTradeOnWhenTheOldSiteReturnsWithItsOwnBeginningOfTheDay`.

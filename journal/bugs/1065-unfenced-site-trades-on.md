# Bug 1065: an old site that is not fenced goes on acknowledging

Status: a [stated limit](../../docs/standby.md#the-old-site).

**Found by.** A review.

**Symptom.** An operator gives `--old-site-is-fenced` although members still reach the old site. Its fills are void, and FIX members are not told until they move.

**Why no fix exists.** Take two runs in which the sites cannot reach each other. In the first, the standby has failed. In the second, it is promoted. The old site and a FIX member that stays connected to it
receive the same bytes in both. Trading never waits for a standby, so the old site acknowledges in the first run, and therefore in the second.

| Option | Why not |
|---|---|
| A lease from the standby, whose end the promotion awaits | The loss of the standby, or of the link, would stop the market |
| A lease from a third site | There is none |
| The successor's token in a FIX Logon | Only an engine that has logged on at the new site has it, and FIX has no field that an engine returns by itself |

The native library carries the token, which narrows the window without closing it. `promote` without the flag refuses in this case.

**Test.** `PromotionScenarioTest.shouldStopAnOldSiteThatStillTradesOnceAMemberShowsItsSuccessorsToken` and `shouldMakeAnOldSiteThatStillTradesTheStandbyOnceItReachesItsSuccessor`.

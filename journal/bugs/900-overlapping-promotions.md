# Bug 900: Two overlapping promotions fence the new standby for good

Status: fixed.

**Found by.** A review, confirmed in the simulator.

**Symptom.** One `promote` finished while another was paused before its fence. That one then fenced the old site, which had become the standby, and it never followed again. Nothing kept promotions in opposite directions from both finishing.

**Cause.** The fence named no generation, and the two sites' changes were not ordered.

**Fix.** A fence names the generation that it ends. The command reserves its last change at its own site, and then reserves the other site, which makes a promotion there fail. See [the design](../promotion.md#overlapping-promotions).

**Test.** `PromotionOverlapTest.shouldLeaveOneActiveSiteAndOneStandbyAfterTwoPromotions` pauses one command before each step, in both directions.
`PromotionCampaignTest` then found that a forced promotion went on after it had read the other site's later generation; `shouldNotForceAPromotionPastASwitchBackThatItSees` covers that.

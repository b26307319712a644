# Bug 1246: the promotion campaign expects a standby to resume during its own commit

Status: fixed, in the scenario.

**Found by.** The simulator: one of 5,000 seeds of `PromotionCampaignTest`, number 2,266 with offset 600 on 2bbefc2e.

**Symptom.** The other site stayed fenced. Nothing was lost.

**Cause.** A forced promotion was interrupted after its replicas had accepted the commit, while the site that it could not reach stayed active. `promote` at the active site then [refuses](../promotion.md#overlapping-promotions),
and says to finish that promotion. The scenario followed that advice only if both sites were fenced.

**Fix.** It also does so here, and requires that promotion to succeed without the flag. On that commit with only this change, the seed passes and loses nothing.

**Test.** `PromotionCampaignTest`. The seed has since moved off this case.

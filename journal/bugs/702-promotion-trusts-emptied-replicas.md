# Bug 702: A promotion takes the answers of emptied replicas as proof

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Two old replicas had restarted on empty disks, and the third lagged. `promote --old-site-is-fenced` printed no loss and kept the open orders. A fill was void, and a canceled order traded.

**Cause.** Three answers counted as a complete set. An election would have refused the same journals.

**Fix.** Each fenced replica reports what an election reads: how far it once reached, its saved position and entries, whether it has recovered in this directory, and any halt. `JournalEvidence.findPossibleLoss` judges the site that was
active last, and also requires every entry that the other site has seen as saved. See [the design](../promotion.md).

**Test.** `PromotionLossTest.shouldPrintTheLossAfterTwoOldReplicasHaveLostTheirDisks`, and the planted `trust-the-answer-of-an-emptied-replica`.

# Bug 1062: two promotions within ten seconds share a recovery number

Status: fixed.

**Found by.** A review, and then the simulator.

**Symptom.** A site was promoted and failed at once. The forced promotion of the other site chose the same number, so both histories used the same report sequences.

**Cause.** The number is the day's age in steps of 10 s, unless a journal shows a higher one. The second site had none of the first one's entries.

**Fix.** A promotion with a loss skips one number, or two at a site that has not followed since it was active. It also counts the number in `lost-history.csv`.
Waiting for the next step instead would have added up to 10 s to each such promotion.

**Test.** `PromotionLossTest.shouldUseAHigherNumberThanAnUnheardPromotionOfTheSameSecond`.

**Cost.** None.

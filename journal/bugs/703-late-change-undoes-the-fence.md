# Bug 703: A late change of the configuration undoes the fence

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A `rotate-credential` that was paused before its write made the fenced site trade again. The promotion voided those fills without saying so, and the new site had the old password.

**Cause.** A fence is the stored files at the next revision, and a command's revision is the time. So its files, which said `active`, replaced the fence. The same held for the fences of a token and of a successor.

**Fix.** The site's state only advances. Replicas neither accept nor confirm files that lower the generation, or make the site active in the same one. A node that gets such files from a peer stores them with the fence, at a revision that
fences that peer too. `ConfigStore` does the same for the processes of one host. So a change is either complete before the fence, and carried over, or its command fails.

**Test.** `PromotionOverlapTest.shouldStayFencedWhenAPausedChangeOfTheConfigurationResumes` and `shouldStayTheStandbyWhenAChangeResumesThatBeganAfterTheSuccessorsPromotion`,
`ConfigDistributionTest.shouldNeitherConfirmNorRetryAChangeThatAFenceHasOvertaken`, and `SiteConfigsTest.shouldKeepAFenceThatAnotherProcessOfTheHostHasStored`.

# Bug 709: A promotion fences the active site, and says that nothing has changed

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** The standby reached a new day while a planned `promote` waited for it. The command fenced the active site, failed on its own outdated day, and left both sites down.

**Cause.** It published through the client of ordinary commands, which keeps the day of its first read, refuses local edits, and assumes that nothing preceded it.

**Fix.** The command brings the standby to the old site's day before the fence, and runs its own ballots. Each of its three phases puts the state of the sites before the cause of a failure.

**Test.** `PromotionLossTest.shouldSwitchOnceTheStandbyHasCaughtUpWithANewDay`.

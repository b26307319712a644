# Bug 708: A promotion without loss revives a revoked password

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** The sites were cut apart, and a password was rotated. `promote --old-site-is-fenced` fetched every entry and reported no loss, but the old password worked again.

**Cause.** The command carried journals, but left the configuration to the standby's own polling, and ignored that this failed.

**Fix.** It reads the fenced replicas' newest files, and fences the new site with them. Unless two replicas of a partition have answered, it prints that changes are lost.

**Test.** `PromotionLossTest.shouldCarryTheChangesThatTheStandbyHasMissedOrPrintTheirLoss`.

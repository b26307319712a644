# Bug 122: A login's grace period never reaches a partition that was down

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** Orders stayed open, or were canceled, by the setting of the login before.

**Cause.** The gateway dropped an unsent login when its connection closed.

**Fix.** It keeps an accepted one until the partition returns. While a partition is down nothing can be saved, so this needs that gateway to
keep running.

**Test.** `GracePeriodTest.shouldApplyTheSettingOfALoginThatClosedWhileThePartitionWasDown`.

**Cost.** None.

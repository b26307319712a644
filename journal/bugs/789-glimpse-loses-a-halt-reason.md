# Bug 789: after the close, GLIMPSE loses a market halt's reason

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After a circuit breaker's halt and the close, ITCH's last trading action had `MWC3`, and a snapshot a blank reason.

**Cause.** A snapshot combined the announced state with the matcher's present reason, which the close clears.

**Fix.** The feed keeps the announced reason too, also in its checkpoint.

**Test.** `ItchDayTest.shouldGiveASnapshotTheReasonOfAMarketHaltAfterTheClose`.

**Cost.** It applies from the first day that this release begins.

# Bug 400: A connected member is not told that an earlier setting still holds

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** A member logged in during an outage without a grace period and stayed connected, but its orders were canceled when the partition returned.

**Cause.** `LoginAccepted` promised the new setting. The partition returned before the gateway reached it, and only a closed login could avert a postponed cancel.

**Fix.** A login counts only where it was confirmed, and the member is told where that is ([logins-and-resends](../logins-and-resends.md)). That replaces the stored and copied logins. A new primary still waits 3 s for the gateways. After that the earlier setting applies, and the member gets the cancels.

**Test.** `LoginConfirmationTest.shouldReportTheCancelOfAnEarlierSettingToAnUnconfirmedLogin` and `shouldApplyAConnectedLoginFromItsLateConfirmation`.

**Cost.** None.

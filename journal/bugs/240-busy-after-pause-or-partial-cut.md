# Bug 240: BUSY for a filled order after a pause, or a cut together with a backup

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** As in bug 62.

**Cause.** Its first fix trusted any responsive replica, and counted silence from when the gateway noticed it.

**First fix.** Only the primary counts, from the last probe that it answered. After a long pause, a gateway forwards an expired
order, so that the partition answers it. What remains is bug 62.

**Fix.** A login names the highest ID that its client has sent, and no order up to it trades afterwards ([logins-and-resends](../logins-and-resends.md)). That replaces the first fix.

**Test.** `GatewayRefusalTest.shouldRefuseTruthfullyWhileCutOffFromALaterLogin` and `shouldNotAcceptACopyOfAnOrderThatAPausedGatewayRefusesLater`.

**Cost.** None.

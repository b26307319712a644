# Bug 215: A cut-off gateway rejects orders that a later login has filled

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** `FILLED` on the second connection, then `REJECTED` for the rate limit on the first.

**Cause.** As in bug 62.

**First fix.** A cut-off gateway answers `UNAVAILABLE` here too. What remains of bug 62 applies to this refusal as well.

**Fix.** A login names the highest ID that its client has sent, and no order up to it trades afterwards ([logins-and-resends](../logins-and-resends.md)). That replaces the first fix.

**Test.** `GatewayRefusalTest.shouldRefuseTruthfullyWhileCutOffFromALaterLogin`.

**Cost.** None.

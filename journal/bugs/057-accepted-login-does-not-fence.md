# Bug 57: A cut-off gateway accepts a login that fences nothing

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** A standby got `LoginAccepted`, and the older connection kept trading.

**Cause.** A gateway accepted after 500 ms, or at once without a primary, without knowing whether the partition was down.

**Fix.** It proceeds without a partition only once that counts as down, or while its primary responds and has the login. A cut-off gateway
disconnects instead. A member that returns is accepted for the partitions that the gateway reaches, which fence it.

**Test.** `GatewayIsolationTest.shouldFenceTheOlderConnectionBeforeAcceptingALogin`.

**Cost.** A login during a failover waits for the new primary, or for the other gateways' replies.

# Bug 347: A restarted client's login in an outage never sets its grace period

Status: open. The reported case is fixed.

**Found by.** An independent tester.

**Symptom.** With all partitions down, a restarted client logged in with number 1 and a grace period, was accepted, and disconnected. Its order stayed open.

**Cause.** No partition could reject the stale number. The one that returned ignored the login, and had no connection to tell.

**Partial fix.** While no primary responds, a gateway rejects a number that a partition has reported as used. The client then logs in with a higher one.

**What remains.** A gateway knows only the numbers that it has seen confirmed since its start. The partition could apply a closed stale login all the same, but that
would fence a host that is connected with a higher number, or change its setting, so it was not built. Gateways could exchange their numbers, which is left to try.

**Test.** In `GracePeriodTest`, `shouldApplyTheSettingOfARestartedClientWhileAllPartitionsAreDown` passes.
`shouldApplyTheSettingOfARestartedClientAtAGatewayThatHasNotServedIt` is an expected failure.

**Cost.** One more login attempt.

# Bug 122: A login's grace period never reaches a partition that was down

Status: open.

**Found by.** An independent tester of the native protocol.

**Symptom.** Orders stayed open, or were canceled, by the setting of the login before.

**Cause.** The gateway dropped an unsent login when its connection closed.

**Attempts.** The gateway keeps an accepted login until the partition returns, which fixes the reported case. Within 50 ms it also gives a
copy to every other gateway, so the setting survives its failure. The setting is still lost if the member does not log in again, and every
gateway with a copy fails during the outage. Then no running process has heard of the login, and gateways have no disk. The partition cannot
tell that run from one without the login. Refusing logins while any
partition is down would stop cancels in the others. Left to try: fetching the login from a partition that was up, or saving it in a file at the gateway.

**Test.** In `GracePeriodTest`, `shouldApplyTheSettingOfALoginThatClosedWhileThePartitionWasDown` and
`shouldApplyTheSettingOfALoginWhoseGatewayFailedWhileThePartitionWasDown` pass.
`shouldApplyTheSettingOfALoginAfterAllGatewaysFailedWhileThePartitionWasDown` is an expected failure.

**Cost.** Each gateway journals its copy of such a login.

# Bug 122: A login's grace period never reaches a partition that was down

Status: open. The setting is no longer lost, but it arrives only with a gateway.

**Found by.** An independent tester of the native protocol.

**Symptom.** Orders stayed open, or were canceled, by the setting of the login before.

**Cause.** The gateway dropped an unsent login when its connection closed. Once it kept it, that was only in memory, and only until it was forwarded.

**Partial fix.** The gateway keeps a login until the partition has acknowledged it. Before `LoginAccepted`, it syncs the login to the file `held-logins` for each
partition that has not confirmed it. Within 50 ms it also gives a copy to every other gateway, which stores it too. After a restart, any of them
forwards it with its age, so it cannot fence a later login. A file was chosen over another partition's journal, because no other partition need be up.

**What remains.** If the partition returns while every gateway with a copy is down, it applies the earlier login's setting. So it can cancel orders
after 3 s, or the earlier period if that is longer, although the last login asked to keep them. A cancel that only the last login asked for waits for such a gateway.
A gateway whose disk fails or stalls has its copy only in memory.

**Why that remains.** It is a trade-off against the documented 3 s. Take two runs. In the first, the member logs in without a grace period during the outage, and then
all gateways fail. In the second it does not log in. The replicas receive the same bytes in both, and have promised to cancel in the second. So they cancel in the first,
unless they ask a partition that was up. That is left to try: partitions have no links to each other. So is postponing the cancel until a gateway has
connected, since nothing trades until then. It would have to precede that gateway's first order, and that gateway may lack a copy.

**Test.** `HeldLoginFileTest`, and in `GracePeriodTest` `shouldApplyTheSettingOfALoginThatClosedWhileThePartitionWasDown`,
`shouldApplyTheSettingOfALoginWhoseGatewayFailedWhileThePartitionWasDown` and
`shouldApplyTheSettingOfALoginAfterAllGatewaysFailedWhileThePartitionWasDown` pass.
`shouldApplyTheSettingOfALoginIfThePartitionReturnsBeforeAnyGateway` is an expected failure.

**Cost.** Such a login waits for two syncs at its gateway, for at most 500 ms. Each gateway journals its copy, and has one more thread.

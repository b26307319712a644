# Bug 122: A login's grace period never reaches a partition that was down

Status: open.

**Found by.** An independent tester of the native protocol.

**Symptom.** Orders stayed open, or were canceled, by the setting of the login before.

**Cause.** The gateway dropped an unsent login when its connection closed. Once it kept it, that was only in memory, and only until it was forwarded.

**First fix.** The gateway keeps a login until the partition has acknowledged it. Before `LoginAccepted`, it syncs the login to the file `held-logins` for each
partition that has not confirmed it. Within 50 ms it also gives a copy to every other gateway, which stores it too. After a restart, any of them
forwards it with its age, so it cannot fence a later login. A file was chosen over another partition's journal, because no other partition need be up.

A new primary that no gateway has reached postpones the cancels that become due. It journals each before the first request or login that is newer than it, or
250 ms after the first gateway's link opens. So only a held login from before the deadline averts a cancel, and the orders cannot trade meanwhile.
One whose number is [stale](347-stale-login-in-an-outage.md) did so too, until [logins were confirmed per partition](../logins-and-resends.md).

**What remains.** If the partition serves a gateway without a copy while every gateway with one is down, it applies the earlier login's setting. So it can cancel orders
after 3 s, or the earlier period if that is longer, although the last login asked to keep them. A cancel that only the last login asked for waits for a gateway with a copy.
A gateway whose disk fails or stalls has its copy only in memory.

**Why that remains.** Take two runs in which the partition and gateway B are down. In the first, the member logs in at gateway A without a grace period. In the second it does not log in.
Then A fails, the partition and B return, and another member sends a crossing order through B. The replicas and B have received the same bytes in both runs, and
have promised to cancel in the second. So they cancel in the first, unless they stop trading until A returns, or ask a partition that was up. None need be up.

**Fix.** A login counts only where it was confirmed, and the member is told where that is ([logins-and-resends](../logins-and-resends.md)). That replaces the stored and copied logins.

**Test.** `LoginConfirmationTest.shouldApplyAClosedLoginOnlyWhereItWasConfirmed`.

**Cost.** A login that closes during an outage no longer changes that partition's setting.

**Reopened.** A client of an earlier release cannot read which partitions have confirmed, so for it the reported case returned. A gateway again forwards such a login after its connection has closed, unless another client is connected by then.
It keeps the login only in memory, so `EarlierClientTest.shouldApplyTheGracePeriodOfALoginThatClosedInAnOutageAtAGatewayThatThenFailed` is expected to fail. Logins of version 4 or later are not affected.

**Attempt.** A prototype withheld `LoginAccepted` from such a login with a grace period until every partition had confirmed it, so that it was never told of a setting that did not apply.
In the simulator, a program that lost its gateway while one partition was down then could not log in for the whole outage, with its setting unchanged, and so could not cancel in the healthy partition.
The reported case never got past its second login, which the third release accepted. A gateway cannot limit this to logins that change the setting: only the partition that is down knows its own.
Nor would it cover a login that turns the setting off. So it was not kept.

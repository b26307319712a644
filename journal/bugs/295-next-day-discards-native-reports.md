# Bug 295: `next-day` discards the reports of a lagging native session

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** A drop copy that read 1,000 reports/s got 16,298 of 150,000 fills, and a trading session 32,403. `next-day` exited with 0.

**Cause.** That of [bug 290](290-next-day-discards-fix-reports.md). In addition, the gateway closed sockets with full send buffers, which the kernel
drops at the member's next heartbeat.

**Fix.** The same wait. The native protocol has no acknowledgement, so a login is complete once its last report is in the socket.
`LingeringClose` keeps that socket beyond the day until the member closes it. A gateway also remembers how far each account's last login got,
so that the warning names members that are not connected. [Bug 313](313-gateway-exit-after-next-day.md) later made the wait include the socket's send queue.

**Test.** `NextDayDeliveryIT.shouldDeliverAllFillsToASlowNativeReader` and `LingeringCloseTest`.

**Cost.** A descriptor for each member that has not closed its old connection: for 15 s if it is silent, and at most an hour.

[Bug 324](324-reports-of-an-earlier-day.md) covers a reader that is not connected at `next-day`, or lags through both waits.

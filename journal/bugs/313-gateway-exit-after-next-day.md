# Bug 313: a gateway's exit after `next-day` discards a native reader's fills

Status: fixed.

**Found by.** An independent tester.

**Symptom.** A session and a drop copy read 250 reports/s. `next-day` succeeded without a wait or a warning. After `admin restart` of the gateways
or `cluster stop`, each had fewer than 5,000 of over 20,000 fills.

**Cause.** The fix of [bug 295](295-next-day-discards-native-reports.md) counted a report as delivered once it was in the socket's send queue, which holds 4 MB.
After the process exits, the kernel drops that queue at the member's next heartbeat.

**Fix.** The backlog includes the bytes up to the last report that the member's host has not acknowledged (`SIOCOUTQ`). Later heartbeats do not count,
because among thousands of sessions some would always be in flight. A longer drain was not built: it would not cover a crash.

**Test.** `NextDayDeliveryIT.shouldDeliverAllFillsIfTheGatewayExitsAfterNextDay` got 5,282 of 10,000 fills without the fix. Its case with a drop copy
lost fills without the fix in one of three runs. It passes if the kernel has grown the reader's receive buffer enough: one such run had 1.7 MB there and
nothing in the gateway's send queue, against 0.7 and 0.8 MB in the failing one.

**Cost.** `next-day` waits longer for slow readers. With `--delivery-timeout 0`, a heartbeat in flight can count as one report. The last reports can still be in the member's
own receive buffer when the gateway exits, so a client must go on reading after a failed write, as the library does, on a kernel that keeps input after a reset, as Linux does.
A node that cannot load the C library logs a warning and behaves as before.

# Bug 21: One flooding session gives other members BUSY

Status: fixed.

**Found by.** A limit that was documented after a failing run; an independent tester reproduced it.

**Symptom.** Up to 69% `BUSY` for other members in one of four runs, and 55 to 82% in a FIX shard.

**Cause.** A session may always have 1,024 inputs in flight, and their reports are handled in one iteration. On a gateway that is short of
CPU time, that takes over 5 ms, and other members' orders expire in their sockets. A FIX shard parses and journals every request of a flood
on its one thread.

**Attempts.** On four cores that were otherwise free, one run gave 2% `BUSY` without a flood, 3% with 700,000 cancels/s and 4% with 3.3
million orders/s. A simulated gateway with a tenth of the usual speed refused 27%, all at the start of the flood: a quiet connection's reads had
grown to 64 KiB, and took five iterations to shrink. A socket is now read 4 KiB at a time until its 200 µs are over, which needs no estimate, and that gateway
refuses none. A read quota on the links to replicas would throttle all
members' reports, and was not built. A FIX connection whose input has expired is now read 2 KiB at a time. In `FloodTest`, another
session's accepted orders rose from 0 to 40 of 40. On three crowded cores, where 7 to 48% were refused without a flood, two runs with one gave 92% and
45% before, and 73% and 44% after, which shows nothing.

That gateway still refused orders while it forwarded cancels that it had held through an outage. A session's overdue cancels now leave in batches, 2 ms apart, whose
answers take 1 ms to read. The size is the smaller of the last two measurements, because an acknowledgement can come in a later read than its answers. It is at least 32, which bounds
the delay. For 3,000 held cancels on a simulated CPU of a tenth of the usual speed, another member's `BUSY` fell from 53 to 0, and at the usual speed from 6 to 0.
The gain was not measured on real processes.

A [slow start of the window](../congestion-window.md) has since replaced those batches.

Pausing such a FIX connection after each read was built, but not kept. On three crowded cores, another session's `BUSY` in three floods was 50 to 82% without
a pause, 13 to 37% with 1 ms, and 16 to 26% with 3 ms, against 3 to 22% between floods. But 1 ms limits the connection to about 20,000 messages/s.
A session that always sends more would never catch up after a stall, and its cancels would wait without bound.

**Fix in a FIX shard.** A connection is read for one time slice of work per iteration, converted to bytes at the loop's measured time per byte. One with a backlog is also not read
while 512 of its messages are unsaved. [The journal](../fix-overload.md) has the measurements.

**Test.** `SaturatedGatewayTest.shouldAcceptAnotherMembersOrdersDuringAFloodOnASlowCpu`,
`shouldAcceptAnotherMembersOrdersWhileASlowCpuForwardsHeldCancels` and `shouldAnswerHeldCancelsInOrderAndInBoundedTime` pass.
So do `FloodTest.shouldAcceptTheOrdersOfAnotherSessionOnASlowCpu`, in which one read of a FIX flood used to take about 5 ms, and `shouldReadABacklogOnlyAsFastAsItIsSaved`.

**Cost.** Those 3,000 cancels take 143 instead of 53 ms, and 16 instead of 6 ms at the usual speed. More system calls for a large sender. On four cores, the gateway read a flood of 2.3, 2.7 and 2.6 million orders/s, against 2.2, 3.1 and 3.0 before.
The other members' share of `BUSY` did not improve there: 6, 4 and 4% against 4, 4 and 2%, where runs without a flood had 1 to 7%.

**Reopened.** With no transit allowance, a flood of cancels again made most of another member's orders at that gateway busy, on crowded CPUs.
The window limited a flood to an eighth only while another session had an input in flight. Applying that always did not help: 82 and 93% were busy, against 0 to 4% without a flood.
The guess was that the replay of the flooder's reports delayed the others' answers. In the simulator, all refusals were the primary's instead, whose iterations took 1.2 to 3.4 ms.

**Second cause.** No limit on the inputs in flight leaves the bottleneck idle. The flood's eighth even grew with the age of the oldest input, and so with the queue.
A flood therefore kept the slower of the gateway and the primary saturated, with a queue of about 2 ms, and a short pause then took another member's order past 5 ms.

**Second fix.** `CancelPacer` limits the rate instead. A session's cancels for one partition may exceed its orders by 500,000 a second, after a burst of 2,000. A session that cancels what it enters is never limited.
Pacing only sessions with over 8,000 waiting inputs was built first, and left one refusal at the flood's start.

| Another member at that gateway, two floods on free CPUs | Median `queuedUs` | Median latency, µs | Busy, % | The flood, cancels/s |
|---|---|---|---|---|
| Before | 1,514, 958 | 2,120, 1,257 | 0, 0 | 2.2 and 2.6 million |
| After | 159, 127 | 546, 411 | 0.2, in one iteration of 10 ms; 0 | 540,000 |

With five nodes and the clients on four CPUs, that member had 18 and 41% busy replies before, and 9 and 5% after, against 0 to 1% without a flood. Another run had 25 and 9% after.
Those remaining refusals are for the deadline of 5 ms, with iterations of up to 48 ms. The likely cause is that replicating the flood saturates the four CPUs; that was not confirmed.

**Second test.** `CancelFloodTest.shouldRefuseNoOtherMembersOrdersWhileAFlooderReadsIrregularly` had 14 refusals of 400, and has none.

**Second cost.** A session that cancels 50,000 resting orders one by one needs 96 ms in one partition, and its new orders are busy meanwhile. A mass cancel counts as one cancel.

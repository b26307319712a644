# Bug 1011: An order's wait for the gateway's write is not always counted

Status: fixed.

**Found by.** The simulator.

**Symptom.** With 60 sessions at ten times a gateway's capacity, 80 orders were sequenced up to 6.5 ms after they were sent, with a `queuedUs` of at most 1,828.

**Cause.** A batch's `InputTime` states its wait until the first attempt to write it. When the socket took only a part, the rest waited for the gateway's next iteration, 4.6 ms later.
The primary had emptied its socket meanwhile, and dated the rest as new.

The same code had a second fault. It moved the order's arrival back by the stated wait, and measured from there on the primary's running clock. So a pause of the primary excused the gateway's work.

**Fix.** The primary and a forwarder date a whole batch by its `InputTime`, and the primary adds the stated wait as a duration.

**Test.** `DeadlineTest.shouldCountTheGatewaysWorkAfterAPartialWrite` and `shouldCountTheGatewaysWorkBeforeItsWriteWhileThePrimaryIsPaused`.

**Cost.** If the network delays only the rest of a batch, that counts as a queue. A batch holds at most 0.2 ms of one gateway's orders.

**Not covered.** A batch whose `InputTime` itself stays behind a full socket is [bug 1169](1169-wait-behind-a-full-socket-not-counted.md).

## The simulator's own part

The same runs had sequenced orders up to 6.2 ms later than an idle exchange with 20 sessions, and 11.8 ms with 60. Most of that is an artifact. A simulated iteration reads its sockets as they were
at its start, while its clock advances. So a socket seems empty at a time at which a real one would have delivered more.

| Added delay at p99, ms, at 2 and 10 times the capacity | 20 sessions | 60 sessions |
|---|---|---|
| As simulated | 5.5, 5.1 | 5.6, 11.8 |
| With a socket taken for empty only at the iteration's start | 4.8, 4.8 | 4.9, 5.8 |
| The same with this fix, and a later flush policy | 4.8, 2.7 | 4.8, 1.4 |

In the last row, no order's delay exceeded its `queuedUs` by more than the idle exchange's 0.3 ms.

Real processes do not have the artifact. With saturated gateways of 300 sessions, all on one clock, a socket's bound was over 0.25 ms after the member's write began for 8 of 1.4 million orders in one run,
and for 95 of 3.4 million in another. Nine of those were over 1 ms, probably because the member was preempted before its system call.

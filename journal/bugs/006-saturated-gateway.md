# Bug 6: A starved gateway changes links, and one session can collapse it

Status: fixed for clients that follow `OrderCredit`, as the library does. Another client can still make its own orders `BUSY`.

**Found by.** Load tests on virtual machines.

**Symptom.** A starved gateway changed its link every 20 to 50 ms. One session at 430,000 to 690,000 messages/s collapsed its gateway.

**Cause.** A late primary is late on every route, but the route whose probe was not yet overdue looked better, and each change resent the
window. Separately, a session that sends faster than its gateway reads keeps a standing queue in its socket. Nearly every order is then over
5 ms old when read, and the CPU goes into refusing them.

**Attempts.** The changes of link are fixed: another route must first answer a probe that is newer than the outage. In the collapse,
a simulated gateway that can handle 290 orders/ms accepted 25 of 690. A fix has to make refusals much cheaper than
they are, or slow the sender before its orders age.

No scheduling at the gateway reaches the test's 145, although it might raise the 25 to 60. Only reading that test's 690 orders of 63 bytes takes 0.87 ms of each millisecond, and the rest pays for 60 reports. A
gateway that reads less leaves a growing queue in the sockets, and may accept nothing that has waited there for 5 ms. Bounded reads
([bug 21](021-flood-makes-others-busy.md)) protect the other sessions, and the test still fails with them. Only the sender can shed the excess for free.

A limit on a session's unanswered requests was tried at the sender, in the simulator. No fixed value is safe, because the right one depends on the distance:

| Orders accepted per ms | No limit | 1,000 | 500 |
|---|---|---|---|
| 690 sent | 34 | 140 | 260 |
| 690 sent, with 5 ms more round trip | 18 | 139 | 67 |
| 200 sent, with 5 ms more round trip | 200 | 132 | 73 |

An adaptive limit was then tried there, as a prototype in the test's sender. It starts unlimited, halves at a `BUSY` once per round trip, and grows by one for 20 accepted orders.
These figures follow the fix of [bug 370](370-burst-tail-accepted-late.md), without which the first two rows had 39 and 19 with no limit:

| Orders accepted per ms | No limit | Adaptive |
|---|---|---|
| 690 sent | 0 | 156 |
| 690 sent, with 5 ms more round trip | 0 | 170 |
| 200 sent, with 5 ms more round trip | 200 | 200 |
| 200 sent, in the 100 ms from a pause of 8 ms | 166 | 134 |

It reaches the test's 145. But a `BUSY` does not say whether the gateway is saturated, so after one short pause the sender withheld 4,298 orders. It is not in the library.

**Fix.** The gateway knows what the sender cannot: whether the wait is in its own socket. Once every request of 4 ms has waited there for 4 ms, it sends the login a rate (`SessionCredit`). That starts at a third of
what it read, falls by a tenth while the wait stays above 1 ms, and otherwise rises. A rate needs no knowledge of the distance. The library answers the excess with `UNAVAILABLE`, because a `BUSY` would promise that
a later copy of the ID has no effect. Of 690 orders/ms, 260 are now accepted, and 248 with 5 ms more round trip.

**Test.** `LinkStabilityTest` passes. So does `SaturatedGatewayTest.shouldAcceptAsManyOrdersOfAnOverloadAsTheGatewayCanHandle`.

**Cost.** A detour that is already open is taken up to 12 ms later.

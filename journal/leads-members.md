# Suspicions about gateways and the client library

Those that proved true are bugs 1160 and up.

| Suspicion | Evidence |
|---|---|
| `MoveSession` holds a session's cancels without a bound | The library waits only for the orders in flight, and at most until their deadline. With the old gateway cut off at that moment, a cancel took 33 ms: `SlowMachineTest.shouldHoldACancelDuringAMoveOnlyUntilTheDeadlineOfTheOrdersInFlight`. Sending it sooner would let it overtake held orders. A silent new gateway did hold it, which is [bug 1160](bugs/1160-cancels-wait-for-a-silent-login.md) |
| `setQuote` with 0 shares cancels nothing while another partition is down | True before the fix of [bug 745](bugs/745-set-quote-adopts-another-order.md), which now cancels whenever the session is logged in |
| After `StopSending`, orders in flight get `BUSY` | That was [bug 751](bugs/751-drain-refuses-orders.md): the gateway now waits for their answers |
| A session with a million reports a second stays behind until its load ends | That is one event loop's capacity, at [about 1 µs a message](edge-tail.md#the-cost-of-a-message). Nothing is lost: the session is served by replays, and caught up when its load ended |
| A client that ignores `OrderCredit` makes its own orders `BUSY` | That is the promised reply, and [bug 6](bugs/006-saturated-gateway.md) shows that only the sender can shed its excess. `OrderFloodTest` shows that other members' orders are accepted meanwhile |
| After a frozen primary and a killed gateway, cancels wait 0.3 to 0.7 s | That was [bug 570](bugs/570-former-primary-states-a-queue.md). `OverloadDelayTest.shouldAcceptTheNormalLoadAfterThePrimaryChangesInAnOverload` fails when it is planted again |
| A simulated, saturated gateway sequences orders over 5 ms late | Mostly the simulator's own artifact, and the rest [bug 1011](bugs/1011-wait-before-a-links-write-not-counted.md), whose file compares real write times |
| The late orders of bugs 359, 402 and 494 have another cause than the fixed ones | Their runs' files are gone. Each bug's file has checked runs with about 160 pauses and no late order. Two more uncounted waits, bugs 1168 and 1169, cannot take an order past its deadline |
| A newer backup's lower numbers in a new directory make a member skip reports | A position in the higher range lies beyond the stream's end, so it is rejected or, with its history, voided. See [bug 1061](bugs/1061-newer-backup-lowers-numbers.md) |
| With 1,200 sessions at half the surge, the partition falls behind and stays so | One [later run](edge-tail.md#many-sessions) of that load had 0.05% `BUSY` instead of 9.8%, and did not fall behind. The first run's cause was not traced |

## Cancels that waited 7 s

One fault campaign with eight runnable threads per CPU violated `CANCEL_WAIT`. Its history and journals give this for the first session, in seconds after its cancel was sequenced:

| Time | Event |
|---|---|
| 0.4 | The campaign cuts gateway 0's outbound links |
| 0.7 | Gateway 1 has been silent on the starved host, so the session logs in at gateway 0. That login reaches only one partition |
| 3.0 | Gateway 0 concludes that it is cut off, and disconnects its members |
| 4.2 | The session's streams open at gateway 1 |
| 4.3 | The campaign kills gateway 1, before the replay |
| 6.7 | The streams open at gateway 0, and the answer arrives. There was no standby connection yet, and handshakes took up to 2 s |

So the cancel took effect at once, and its answer waited for three failovers of 1 to 2.4 s each. Nothing was stuck. The limit of 5 s presumes free cores, so no system test with two gateways applies it.

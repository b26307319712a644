# Bug 415: In an overload, acknowledgements are more than 5 ms later

Status: open for a saturated gateway, and for the start of a steep overload.

**Symptom.** In simulated overloads of 1.2 to 10 times the capacity, accepted orders were sequenced up to 4.8 ms later at p99 than when idle, but acknowledged 5.6 to 9.6 ms later with 4 sessions, and up to 12 ms with 20.

**Cause.** The queue limit ends at the sequencer, and event loops did not bound their iterations. An answer waited for several long ones, which the oldest entry's age predicts too late.

**Attempts.** The matcher works in slices, replicas and gateways read within a budget, and [the window](../congestion-window.md) keeps the partition's queue at 1.5 ms. The bound now holds behind a saturated sequencer, and behind a matcher
in a lasting overload on short links. What remains:

- At a saturated gateway, an order may wait 5 ms in its socket, and its answer then waits for further iterations: 5 to 9 ms in all.
- Until the first answer shows a queue, the gateway forwards 4,000 inputs per ms. From three times the capacity, those are acknowledged 6 to 13 ms late.
- Within 30 ms of a pause, or if the load has not risen, the window [waits for 15 ms near the limit](../overload-detection.md) before it limits anything.

Three changes were tried for the saturated gateway, in the simulator at 2 and 3 times its capacity:

| Change | Added delay, ms | Why it was not kept |
|---|---|---|
| None; the third 100 ms | 7.1 to 8.3 | |
| A queue limit of 1.5 ms while the window is limiting; the first 100 ms, at twice the capacity | 4.7 to 8.7 | It refuses other members' orders during a flood |
| `SessionCredit` keeps the mean wait at 0.6 ms, not the lowest at 1 ms; the third 100 ms | 2.7 to 3.7, with 104 instead of 79 to 109 thousand accepted | Pauses raise the mean too, so a credit might never end on a noisy machine. That was not measured |
| The same, for only the wait before the reading iteration | 5.9 to 9.0 | The long iteration is the delay |

A later attempt gave the gateway's socket a lower limit. These are the added delay in ms and the thousands accepted, at twice the capacity:

| Limit in the socket | First 100 ms | Third 100 ms |
|---|---|---|
| 5 ms, as kept | 7.6, 72 | 6.8, 103 |
| 2 ms while the session has a credit | 7.6, 66 | 5.1, 87 |
| 1 ms while it has a credit | 7.7, 49 | 7.2, 48 |
| 1.5 ms always | 4.6, 54 | 4.2, 50 |

Only the last meets the bound. It halves the throughput of an overload, so none was kept.

**Direction.** The credit by the mean wait, with a credit that ends when the gateway has idle time. For the start, let the primary admit by its matcher's measured speed. A lower limit would refuse the backlog of every pause.

**Test.** `OverloadDelayTest.shouldAcknowledgeAcceptedOrdersAtMostTheQueueLimitLater` and `shouldAcknowledgeAtMostTheQueueLimitLaterAtTheStartOfASteepOverload` are expected failures.

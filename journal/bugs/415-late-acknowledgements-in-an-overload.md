# Bug 415: In an overload, acknowledgements are more than 5 ms later

Status: open for a saturated gateway, and for the start of a steep overload.

**Symptom.** In simulated overloads of 1.2 to 10 times the capacity, accepted orders were sequenced up to 4.8 ms later at p99 than when idle, but acknowledged 5.6 to 9.6 ms later with 4 sessions, and up to 12 ms with 20.

**Cause.** The queue limit ends at the sequencer, and event loops did not bound their iterations. An answer waited for several long ones, which the oldest entry's age predicts too late.

**Attempts.** The matcher works in slices, replicas and gateways read within a budget, and [the window](../congestion-window.md) keeps the partition's queue at 1.5 ms. The bound now holds behind a saturated sequencer, and behind a matcher
in a lasting overload on short links. What remains:

- At a saturated gateway, an order may wait 5 ms in its socket, and its answer then waits for further iterations: 6 to 11 ms in all.
- Until the first answer shows a queue, the gateway forwards 4,000 inputs per ms. From three times the capacity, those are acknowledged 6 to 25 ms late. With 3 ms round trips the window then oscillates, at 7 to 10 ms.
- After a recent pause, the window waits for up to 60 ms before it limits anything.

**Direction.** Pace a limited window, and let the primary admit by its matcher's measured speed. A lower limit would refuse the backlog of every pause.

**Test.** `OverloadDelayTest.shouldAcknowledgeAcceptedOrdersAtMostTheQueueLimitLater` and `shouldAcknowledgeAtMostTheQueueLimitLaterAtTheStartOfASteepOverload` are expected failures.

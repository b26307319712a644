# Bug 415: In an overload, acknowledgements are more than 5 ms later

Status: open.

**Symptom.** In simulated overloads of 1.2 to 10 times the capacity, accepted orders are sequenced up to 4.8 ms later at p99 than when idle, but acknowledged 5.6 to 9.6 ms later with 4 sessions, and up to 12 ms with 20.

**Cause.** The queue limit ends at the sequencer, and event loops do not bound their iterations. A saturated gateway reads each member for 200 µs before it reads reports again, and a replica reads 256 KiB
or matches 32 KiB at a time. An answer waits for several such iterations, which the oldest entry's age predicts too late.

Since the matcher works in slices of 4 KiB, the bound holds behind a saturated sequencer, and behind a matcher at up to twice its capacity.

**Direction.** A time budget per iteration, as for [bug 6](006-saturated-gateway.md). A lower limit would only turn these answers into `BUSY`.

**Test.** `OverloadDelayTest.shouldAcknowledgeAcceptedOrdersAtMostTheQueueLimitLater` is an expected failure.

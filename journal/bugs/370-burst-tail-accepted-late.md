# Bug 370: The tail of a large burst is accepted late with a small `queuedUs`

Status: fixed.

**Found by.** An independent tester.

**Symptom.** Six sessions each wrote 10,000 orders at once. Without any fault, orders were accepted up to 240 ms later, after earlier ones of the same write had got `BUSY`.

**Cause.** What exceeds the receive window waits in the sender's socket. The read that empties the receive buffer opens the window, so the socket is empty for some microseconds.
`ArrivalEstimator` ignored such gaps only for as long as the backlog's first wait, about 5 ms. Afterwards it dated the rest of the burst from the gap.

**Fix.** After several reads of 32 KiB or more in all, the backlog ends only if the socket stays empty for 250 µs, or with a short read. Input that follows later has waited for the network,
which is not counted.

Ignoring gaps for as long as those reads took was measured too. One session at 300,000 messages/s in batches of 4 ms then got 30 to 38% `BUSY` instead of 22 to 29%, on a crowded host.
Applying the rule only to a backlog that is already 5 ms old left orders that were 10 ms late.

**Test.** `ArrivalEstimatorTest.shouldKeepTheAgeOfABurstThatRefillsTheReceiveBuffer`.

**Cost.** New orders that directly follow a burst count as part of it. The session above got 3 to 17% `BUSY` instead of 4 to 10%, in three alternating runs at a quieter time.
A simulated gateway that can handle 290 orders/ms accepts all of 250 as before, but 242 of 280 instead of all, and none of 690 instead of 39 ([bug 6](006-saturated-gateway.md)).

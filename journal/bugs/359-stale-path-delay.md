# Bug 359: An order is accepted after about 20 ms with a small `queuedUs`

Status: fixed.

**Found by.** A fault campaign on crowded CPUs, and independent testers.

**Symptom.** One of 11,374 timed orders was sequenced 19.4 ms after its write, with `queuedUs` 361. Its gateway had changed to a new link through a proxy 270 ms before.
Testers saw 10.9 ms with `queuedUs` 599, and `QUEUE_LIMIT` at 20 to 27 ms, while nodes were paused.

**Cause.** A link's path delay is not counted as waiting, and probes measure it in the past. When a slow link becomes fast, the old delay still excused a wait
until the next probe's reply. In the simulator, an order that waited 15 ms for a paused primary was then accepted with `queuedUs` 27.
The logs of the observed cases have no path delays, so it is not shown that this caused them. Nine runs of 100 s with paused and killed nodes did not repeat them.

**Attempt.** Counting the wait in the primary's socket too left a pause of the gateway just before its write hidden.

**Fix.** No path delay is excused. With the [two limits](../two-order-limits.md), a deadline is converted with a lower bound of the peer's clock. The late orders of surges without faults had [another cause](402-orders-behind-a-congestion-window.md).

**Test.** `OrderAgeTest`, whose `shouldRefuseAnOrderWhoseGatewayPausedBeforeItsWriteJustAfterItsLinkBecameFast` was an expected failure.

**Cost.** A link's round trip uses up the transit allowance.

**Later check.** The observed cases cannot be traced, so the question became whether any cause of them remains. An order now carries its deadline from the sender's clock, and no hop adds to it.
On real processes, the gateway and the primary were stopped 162 times for 15 to 42 ms at 50,000 requests/s. `wex check` timed all 1.5 million requests from their send times, and found none late.
Comparing `queuedUs` with the true delay in an overload did find a second cause of small values, [bug 1011](1011-wait-before-a-links-write-not-counted.md), which is fixed.

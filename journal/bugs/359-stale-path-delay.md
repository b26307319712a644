# Bug 359: An order is accepted after about 20 ms with a small `queuedUs`

Status: open. One mechanism is shown, but not that it caused the observed cases.

**Found by.** A fault campaign on crowded CPUs, and independent testers.

**Symptom.** One of 11,374 timed orders was sequenced 19.4 ms after its write, with `queuedUs` 361. Its gateway had changed to a new link through a proxy 270 ms before.
Testers saw 10.9 ms with `queuedUs` 599, and `QUEUE_LIMIT` at 20 to 27 ms, while nodes were paused.

**Cause.** A link's path delay is not counted as waiting, and probes measure it in the past. When a slow link becomes fast, the old delay still excuses a wait
until the next probe's reply. In the simulator, an order that waits 15 ms for a paused primary is then accepted with `queuedUs` 27.
The logs of the observed cases have no path delays.

**Attempts.** Six runs of 100 s with paused and killed replicas or gateways, or no fault, had no order later than 12 ms and a clean `wex check`. Two of them shared four cores
with eight busy processes. Three runs with both kinds of fault checked clean too. No fix was tried. Left to try: the primary could take a batch's time of arrival from the kernel's receive
timestamp, or from when it last saw the socket empty, if that is earlier than the expected one.

**Test.** `OrderAgeTest.shouldRefuseAnOrderThatWaitedJustAfterItsLinkBecameFast` is an expected failure.

**Cost.** None.

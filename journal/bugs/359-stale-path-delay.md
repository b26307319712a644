# Bug 359: An order is accepted after about 20 ms with a small `queuedUs`

Status: open for a pause of the gateway just before its write. A wait at the primary or at a forwarding replica is now counted.

**Found by.** A fault campaign on crowded CPUs, and independent testers.

**Symptom.** One of 11,374 timed orders was sequenced 19.4 ms after its write, with `queuedUs` 361. Its gateway had changed to a new link through a proxy 270 ms before.
Testers saw 10.9 ms with `queuedUs` 599, and `QUEUE_LIMIT` at 20 to 27 ms, while nodes were paused.

**Cause.** A link's path delay is not counted as waiting, and probes measure it in the past. When a slow link becomes fast, the old delay still excused a wait
until the next probe's reply. In the simulator, an order that waited 15 ms for a paused primary was then accepted with `queuedUs` 27.
The logs of the observed cases have no path delays, so it is not shown that this caused them. Nine runs of 100 s with paused and killed nodes did not repeat them.

**Fix.** The primary also counts the time since it last saw the socket empty, as gateways and FIX gateways already did. That alone would refuse an order that was sent at
the end of a pause. So `InputTime` states the path delay, and the wait never starts before the batch was sent. A forwarding replica adds the wait in its own socket.

**What remains.** A gateway, or a forwarder, can be paused between dating a batch and writing it. If the link became faster since the last probe, at most 200 ms before, the old delay
excuses that pause. The primary then gets the same bytes at the same time as on a link that is still slow, where it must accept the order. Dating the batch again just before
the write would shorten that window from the rest of one iteration to one system call, but cannot close it. That was not built.

**Seen again.** With the fix, one of three surges of 1.5 million messages/s on a dedicated 32-core virtual machine violated `QUEUE_LIMIT` for 15 orders. The generator's longest lag was 107 ms, and the longest gap
between answers 142 ms. Its histories are gone, so this is not diagnosed. On loopback the generator records a send time after the write, so its own pause cannot cause that. A pause of a gateway before its write is
hidden only up to the path delay. Three overloaded surges on eight CPUs had no such order.

**Test.** In `OrderAgeTest`: `shouldRefuseAnOrderThatWaitedJustAfterItsLinkBecameFast`, `shouldRefuseAnOrderThatWaitedInAForwarderJustAfterItsLinkBecameFast` and
`shouldAcceptAnOrderThatWasSentAtTheEndOfAPauseOfThePrimary`. `shouldRefuseAnOrderWhoseGatewayPausedBeforeItsWriteJustAfterItsLinkBecameFast` is an expected failure.

**Cost.** 16 more bytes per batch. After a pause or a long iteration of the primary, `queuedUs` can be too high by up to the path delay, so more orders on a slow link get `BUSY` then.
Three pairs of 12 s at 4,000 messages/s, on four CPUs of a crowded host, had 13.2, 11.2 and 11.4% `BUSY` without the primary's part, and 13.5, 11.2 and 11.6% with it.

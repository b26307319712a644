# Bug 1100: clients that share an event loop notice a frozen relay late

Status: fixed.

**Found by.** A benchmark with [250,000 subscribers](../full-scale.md#catch-up-after-the-fixes).

**Symptom.** Subscribers marked their books stale up to 1.7 s after their relay froze, instead of 0.4 s.

**Cause.** A silence counted after 21 runs of the client's timer. A loop runs 32 timers per iteration, so each run waited behind those of all other clients.

**Fix.** A silence counts once the loop has read every socket 20 ms after the timeout. That takes two runs. Alone it gained nothing at full size, where [bug 1103](1103-thread-for-each-name-lookup.md) and a saturated generator delayed the timers too.

**Test.** `FrozenRelayTest.shouldMoveAThousandClientsOfOneBusyEventLoopWithinTheLimit`.

**Cost.** A loop that finds 1,024 sockets ready in every poll confirms no silence until it has caught up. Its books still become stale by their age.

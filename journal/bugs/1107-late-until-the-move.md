# Bug 1107: some of 250,000 subscribers still catch up late

Status: open.

**Found by.** A benchmark with [250,000 subscribers](../full-scale.md#catch-up-after-the-fixes).

**Symptom.** Without faults, single subscribers needed 1.1 and 1.3 s, on relays whose lag rose to over 800 ms for about a second. When a relay froze as the load eased, a sixth of its subscribers needed 1.0 to 1.7 s.

**Cause.** A sudden lag lasts 0.5 s before the first move is requested, and the moves take up to 2.7 s more. After a freeze, the processes that had 534 of that relay's subscribers each ran their timers up to 0.8 s late; what remains of that cost is not traced.

**Attempts.** Bugs 1100 to 1103 and 1106, and half as many edge relays again, which took the late subscribers of a freeze from 5,600 to 1,200. Moving all subscribers at the first sign of lag would overload the next relays; that was not tried.

**Test.** `RequestedMoveTest.shouldCatchUpWithinASecondAfterASuddenLag` is an expected failure.

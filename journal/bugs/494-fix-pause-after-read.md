# Bug 494: A pause after a read hides the age of FIX orders

Status: fixed.

**Symptom.** In one of four checked runs of `benchmarks/fix` on a crowded host, one order of 465,000 violated `DEADLINE`: it was accepted at least 40 ms after it was sent.

**Cause.** `FixTransport` read the clock after the socket, and took that for the time at which the socket was last empty. If the thread was preempted in between, orders that arrived meanwhile seemed new.
This was found by reading the code, and fits the symptom; the run's files were gone. Another candidate is an order that waited at its sender for a delayed acknowledgement.

**Fix.** The clock is read before the socket, as for native connections.

**Test.** `FixTransportTest.shouldDateInputFromBeforeAPauseThatFollowedThePreviousRead`.

# Bug 494: A pause after a read hides the age of FIX orders

Status: fixed.

**Symptom.** In one of four checked runs of `benchmarks/fix` on a crowded host, one order of 465,000 violated `DEADLINE`: it was accepted at least 40 ms after it was sent.

**Cause.** `FixTransport` read the clock after the socket, and took that for the time at which the socket was last empty. If the thread was preempted in between, orders that arrived meanwhile seemed new.
This was found by reading the code, and fits the symptom; the run's files were gone. Another candidate is an order that waited at its sender for a delayed acknowledgement.

**Fix.** The clock is read before the socket, as for native connections.

**Test.** `FixTransportTest.shouldDateInputFromBeforeAPauseThatFollowedThePreviousRead`.

## The delayed acknowledgement

The second candidate was tried on bare loopback sockets, with writes of 200 bytes and a receiver that sends no answers. These are the trials of 100 that left data at the sender:

| The receiver | Trials |
|---|---|
| Empties its socket after each write | 0 |
| Misses 60 writes, and empties it in one read | 0 |
| Misses 60 writes, and reads 300 bytes per millisecond for 4 ms | 75 |

So a delayed acknowledgement holds nothing back from a node that keeps up. But only the read that empties the socket makes the kernel acknowledge, and a FIX shard reads a backlog in slices.
`ArrivalEstimator` expected the sender's remainder within 2 ms of the first late read, and dated it as new if the slices took longer.

**Fix.** Those 2 ms now count from the last late read, which also removes a flag.

**Test.** `ArrivalEstimatorTest.shouldKeepTheAgeOfWhatFollowsAFullCongestionWindowThatWasReadInSlices`.

Real processes did not show it without the fix, perhaps because a shard's answers acknowledge sooner: 379 pauses of its primary for 15 to 42 ms gave no late order among 1.3 million requests.
With the fix, 163 pauses gave none among 0.9 million.

**Cost.** More orders share the age of a long pause. In one pair of those runs, 25% got `BUSY` with the fix and 20% without.

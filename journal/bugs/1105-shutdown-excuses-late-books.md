# Bug 1105: `wex check` excuses late books by an election after the run

Status: fixed.

**Found by.** A benchmark with [250,000 subscribers](../full-scale.md#catch-up-after-the-fixes).

**Symptom.** Runs in which no partition failed had up to 9,192 deadlines that "fell into a partition's outage".

**Cause.** The idle time from the last order to a later change of primary counted as an outage, which restarted the last catch-up.

**Fix.** An outage counts only if it ends while a subscriber is still recorded. Those runs were not checked again.

**Test.** `FeedPromisesTest.shouldCatchALateBookDespiteAnElectionAfterTheRun`.

**Cost.** None.

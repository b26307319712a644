# Bug 416: A slow subscriber misses the second after a pause of all relays

Status: fixed.

**Symptom.** In simulation, the longest of 32 catch-ups misses the promised second after a pause of 600 ms. After 700 ms it takes 1,430 ms, against 1,354 ms at d7052dd, whose documented limit was 1.4 s.

**Cause.** The reader needs over half of the second for its unread updates and one image of its books, and paused relays send nothing.
This is the part of [bug 124](124-late-books-in-a-surge.md) that its fix left. That file has the smaller credit windows that were tried.

**Fix.** Books are a third shorter, a slow reader of datagrams is sent them at its own rate, and a confirmation now clears the marks of a silence, which used to cost another image of every book.
[feed-datagrams.md](../feed-datagrams.md) has each change's gain.

**Test.** `SlowReaderCatchUpTest.shouldCatchUpWithinTheLimitIfAllRelaysPauseFor600Ms` and `shouldCatchUpWithin1400MsIfAllRelaysPauseFor700Ms`.

**Cost.** A tenth of a slow reader's rate stays unused.

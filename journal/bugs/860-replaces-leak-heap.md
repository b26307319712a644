# Bug 860: Replaces leak heap until all publishers exit

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Sessions took turns to rest a million orders, replace them and cancel them. In the thirteenth turn, both publishers ran out of heap.

**Cause.** Each session's index of latest IDs was a pair of heap arrays that never shrank, and only that session's next replace removed stale entries.

**Fix.** The entries are in native chunks from one pool. Replaces and closed orders both compact them while there are over two per open order, and the chunks return to the pool. `MemoryPlan` had left this index out, and counts it now. See [matcher-memory.md](../matcher-memory.md).

**Test.** `MemoryTest.shouldReuseTheMemoryOfOneSessionsReplacesForTheNextSession`.

**Cost.** 28 planned bytes per order and matcher: with [bug 865](865-session-memory-grows-with-symbols.md), the default limit of open orders needs 5.6 GB instead of 4.1. One comparison for each order that closes.

# Bug 865: A session's memory grows with the symbols

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With 65,535 symbols, 4,000 sessions with one order each took 2.5 GB in every replica and publisher. The runbook stated 1.4 GB.

**Cause.** A session's first order allocated a list header for every symbol, which `MemoryPlan` did not count.

**Fix.** Those arrays share 64 MiB per matcher. Once that is used, a session gets a header only for the symbols in which it has orders. The plan counts both. See [matcher-memory.md](../matcher-memory.md).

**Test.** `MemoryTest.shouldNotAllocateAListForEverySymbolInEverySession`, and `ReferenceEquivalenceTest` for the sparse lists.

**Cost.** 104 planned bytes per order and matcher. With the other additions to the plan, a replica with 4 GiB allows 3.5 million open orders instead of 5. The requests of a session with sparse lists are not prefetched.

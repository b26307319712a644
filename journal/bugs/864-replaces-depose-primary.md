# Bug 864: Replacing millions of orders deposes healthy primaries

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Replacing 3 million orders ten times caused two elections, after garbage collections of up to 304 ms.

**Cause.** The heap arrays of [bug 860](860-replaces-leak-heap.md) doubled through full collections. Reading a snapshot also boxed and sorted the handle of every replaced order.

**Fix.** The entries are native, and a snapshot's are sorted in place.

**Test.** `MemoryTest.shouldFindReplacedOrdersAfterASnapshotWithoutHeapForEach`.

**Cost.** That of bug 860.

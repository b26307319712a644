# Bug 105: a publisher crashes at `next-day`

Status: fixed.

**Found by.** An independent tester of threads and resources.

**Symptom.** SIGSEGV in the thread that wrote a checkpoint.

**Cause.** Native memory was freed after the ignored timeout of bug 103.

**Fix.** Closing a loop waits for its workers without limit. `WorkerFence` does that, and then frees the node, on a thread of its own.

**Test.** `WorkerFenceTest.shouldFreeMemoryOnlyAfterAStalledWorkerHasEnded`.

**Cost.** The old day's memory stays allocated while a worker is stalled.

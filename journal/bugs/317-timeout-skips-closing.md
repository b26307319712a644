# Bug 317: a timeout can skip the closing of a node

Status: fixed.

**Found by.** A run of the test suite, in which `WorkerFenceTest` never ended.

**Symptom.** The node's event loop and memory were never closed. Outside that test, the closing thread must be delayed for the whole timeout.

**Cause.** The fix of bug 103 put the timeout on the future of the closing task. `supplyAsync` skips a task whose future is already complete.

**Fix.** The timeout completes a copy of that future.

**Test.** `WorkerFenceTest.shouldCloseTheNodeIfTheTimeoutEndsBeforeTheClosingThreadStarts` repeats the race 1,000 times.

**Cost.** None.

# Bug 1010: A long step of work is taken for a pause

Status: fixed.

**Found by.** A review.

**Symptom.** An order that waited 15 ms for one entry of deep sweeps was accepted with a `queuedUs` of about 1,000. It should have got `BUSY`.

**Cause.** `RunningClock` took any step over 1 ms for a pause of its thread, and counted it as 1 ms. `MatcherQueue` did the same with a matcher thread that made no progress.

**Fix.** Such a step counts for its thread's CPU time. So work counts in full, and a pause no longer counts at all. See [the measurements](../exact-dating.md#work-and-pauses).

**Test.** `DeadlineTest.shouldCountOneLongStepOfWorkAsWaiting`, `RunningClockTest` and `MatcherQueueTest`.

**Cost.** A node that receives orders reads its CPU clock once per millisecond, for 0.7 µs. A hypervisor's pause that the kernel does not report as steal now counts as work.

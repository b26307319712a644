# Bug 243: A drop copy's replay of many sessions stalls its gateway

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** Other members got 99% `BUSY` and were disconnected, and the replay did not finish.

**Cause.** The merge that orders a drop copy ran in time quadratic in the sessions for every report, and discarded most of each replayed
batch.

**Fix.** It runs once per iteration, takes streams from a priority queue, and releases at most 128 reports. A stream requests only what it
can hold, and the replica keeps the other loaded blocks. With 100 sessions, 426,123 reports took 2.9 s, and 6% of another member's orders
were refused; with one session and no merge, 8% were.

**Test.** `MergedReplayTest` fails without the limit on batches. Simulated time does not show the CPU cost, which was measured on real
processes.

**Cost.** That replay is about 2.5 times slower than an unmerged one.

# Bug 1080: after a pause in an overload, a FIX shard's cancels fall behind without bound

Status: fixed.

**Found by.** A benchmark, and then the simulator.

**Symptom.** At three times the capacity, cancels took 20 ms until the primary paused for 80 ms. From then on their delay grew for as long as the overload lasted.

**Cause.** Input that is over 50 ms old counts as a flood, and since [bug 962](962-fix-floods-make-others-busy.md) all floods together got the share of one. After the pause that was most of the traffic. Their quota was also too small, because its bytes were priced with the other sessions' socket calls.

**Fix.** The quota counts each read's socket calls apart from its bytes, and floods get the share of two. [fix-overload](../fix-overload.md#after-a-pause) has the runs.

**Test.** `SaturatedShardTest.shouldAnswerCancelsPromptlyAgainAfterAPauseAtThreeTimesTheCapacity`.

**Cost.** Beside two or more floods, other sessions' iterations are longer. While the shard catches up, fewer orders take effect. On a host with heavy steal, 7 to 14% fewer did, with the new postponement included.

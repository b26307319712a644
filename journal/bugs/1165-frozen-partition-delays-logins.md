# Bug 1165: a frozen partition delays a login without a trading day by seconds

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With one partition frozen, such a login took 3 to 4 s instead of 0.65 s.

**Cause.** A gateway names the day only after the replicas have confirmed its configuration. It asked one partition, and tried the next only when those connections had timed out.

**Fix.** A request that has waited 100 ms also polls the next partition.

**Test.** `ConfigPollerTest.shouldAnswerRequestsFromAnotherPartitionWhileThePolledOneIsFrozen`.

**Cost.** Three more connections to admin ports, from the first slow poll on.

# Bug 16: Cancel on disconnect is late while a FIX shard is down

Status: open.

**Found by.** A review of the documented limits against the brief.

**Symptom.** The orders were canceled up to 8 s after the grace period. Now a period of 5 s or more ends on time once the failure is
noticed, which takes up to 3 s. A shorter one still lasts 5 s.

**Cause.** The partitions see only that the native login has ended, and added 5 s to the period.

**Attempts.** They now wait for the larger of the period and 5 s. A silent shard looks the same to them as a connected member whose link is
moving away from a silent order gateway, which takes over 2 s. Canceling sooner would cancel that member's orders, which the guarantees
forbid. If the processes have exited, a fix is possible but was not built: the order gateway sees the close, and two refused connects to the
shard would show that no quorum runs.

**Test.** `CancelOnDisconnectTest` in `wex-fix`, in which `shouldCancelAtTheEndOfAShortGracePeriodWhileTheShardIsDown` is an expected
failure.

**Cost.** None.

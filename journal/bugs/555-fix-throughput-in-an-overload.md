# Bug 555: a FIX shard's throughput falls in an overload

Status: open.

**Symptom.** At three times a shard's capacity, a fifth to two thirds of that capacity takes effect, where the aim is 90%. On a busy disk, cancels then take over 100 ms at p99.

**Cause.** A refusal costs a quarter of an accepted request, on the same thread. [fix-overload](../fix-overload.md#what-stands-in-the-way) has the profile and the attempts.

**Workaround.** Add shards.

**Test.** `SaturatedShardTest.shouldKeepItsThroughputAtThreeTimesTheCapacity` is an expected failure.

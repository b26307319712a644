# Bug 555: a FIX shard's throughput falls in an overload

Status: open.

**Symptom.** At three times a shard's capacity, at most about half of that capacity takes effect, where the aim is 90%. From four or five times, the shard cannot refuse all that arrives, and cancels wait for seconds.

**Cause.** A refusal costs a fifth of an accepted request, on the same thread. [fix-overload](../fix-overload.md#what-stands-in-the-way) has the profile and the attempts.

**Tried.** Later and longer postponement of expired input, which was kept, and serving connections in turns, which gained only in the simulator.
[Leaving the excess in its socket](../fix-overload.md#leaving-the-excess-unread) keeps the whole capacity, but leaves most cancels unanswered. Longer reads gain a quarter in the simulator, and let one session make the others busy.
The aim needs parsing, formatting and the members' sockets on further threads.

**Workaround.** Add shards.

**Test.** `SaturatedShardTest.shouldKeepItsThroughputAtThreeTimesTheCapacity` is an expected failure.

# Bug 417: A FIX shard without start records answers busy to an order that took effect

Status: open.

**Symptom.** The repeat gets reason 100 (busy), which says that no copy has taken effect, instead of 107 (unavailable).

**Cause.** Without its start records the shard looks new, so it starts without `recover-fix-shard`. Only a partition can reveal the loss, and the one that has the order is down.
This is the part of [bug 13](013-fix-reset-and-lost-clordids.md) that its fix left.

**Direction.** Answer unavailable until the order's partition has confirmed a login, as a native gateway does. That changes the answer of bug 303 on an ordinary day.

**Test.** `RestartedShardTest.shouldNotAnswerBusyToARepeatAfterTheLossOfTheStartRecords` is an expected failure.

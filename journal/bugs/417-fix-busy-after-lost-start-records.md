# Bug 417: A FIX shard without start records answers busy to an order that took effect

Status: fixed.

**Symptom.** The repeat gets reason 100 (busy), which says that no copy has taken effect, instead of 107 (unavailable).

**Cause.** Without its start records the shard looks new, so it starts without `recover-fix-shard`. Only a partition can reveal the loss, and the one that has the order is down.
This is the part of [bug 13](013-fix-reset-and-lost-clordids.md) that its fix left.

**Fix.** Format 5 assumes that a partition has earlier orders until the session has replayed it, as a native gateway does. Earlier formats replay with their own rule.

| Request, while a partition has never been replayed | Before | Now |
|---|---|---|
| Order or replace for that partition | Busy; unknown order for a replace | 107 |
| Status request of an unknown order | Unknown order | 107 |
| Cancel of an unknown order | Unknown order, although it was open | 107. Holding it would bring back [bug 343](343-cancel-held-on-ordinary-day.md) |
| Mass cancel with a Side | Reported complete, and left that partition's orders open | Covers them after the replay |

The last three are siblings, found by reading every use of `hasLostHistory`.

**Cost.** The nodes that are up cannot tell this case from an ordinary day on which a partition has been down since the session's first Logon, so that
gets the same answers. It reverses [bug 303](303-first-logon-not-busy.md): 107 says less than busy, but is true in both cases. Orders and cancels in the other partitions are not delayed.

**Test.** `RestartedShardTest.shouldNotAnswerBusyToARepeatAfterTheLossOfTheStartRecords`, `shouldNotCallAnOrderUnknownAfterTheLossOfTheStartRecords` and
`shouldCancelASideInAnUnavailablePartitionAfterTheLossOfTheStartRecords`.

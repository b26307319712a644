# Bug 19: when all publishers of a partition restart, books are stale for seconds

Status: open.

**Found by.** A documented limit, which an independent tester reproduced.

**Symptom.** A subscriber was current 2.8 s after the last order, with an almost empty journal. Its books were marked stale meanwhile, so none was false or shown as current.

**Cause.** Only publishers build books. A new one must start its process, and replay the journal after its checkpoint. A [promotion](../backup-and-standby.md) has the same effect, since a standby site's publishers start only then.

**Attempts.** None since [the warm-up is skipped](../feed-failover.md#not-fixed) in this case. The start of a process alone exceeds the
limit, so more frequent checkpoints would not keep it. Some running process must already have the books, which is what another publisher is.
Only a replica is left. First-tier relays could fall back to it, but it would then poll thousands of books on its order path, with code that it has not compiled, so a double fault of the feeds would delay orders. [Starting from a replica's snapshot](../day-length.md#publishers) bounds the replay, but a restart still took about 2 s at best.

Three later restarts with a journal of 120 kB, on 11 CPUs of a crowded host, were current after 3.9 to 4.9 s. The command and the node's JVM took 2.9 to 3.5 s to start, and the node 1.0 to 1.3 s more. So even a process that waited ready to start would miss the limit.

**Test.** `PublisherNodeTest.shouldCatchUpInTimeAfterARestartOfAllPublishers`, an expected failure, shows the replay.

**Cost.** None.

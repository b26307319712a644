# Bug 941: A publisher that catches up holds three matchers

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After a restore of 5 million orders, both publishers reached 4.7 GB, against the documented 3.6.

**Cause.** A publisher's memory is sized for two matchers. While it replays the day, it has a second one from a replica's snapshot, and a checkpoint of a large state started a third. That this caused the observed size was inferred from the code.

**Fix.** Such a checkpoint waits until the publisher has caught up.

**Test.** `PublisherNodeTest.shouldNotReplayForACheckpointWhileAnInterimMatcherMayNeedThatMemory`.

**Cost.** With over 20,000 resting orders, a publisher that stops while it catches up repeats that part of its replay.

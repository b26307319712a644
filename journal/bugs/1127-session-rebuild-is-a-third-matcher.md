# Bug 1127: a reader's login can give a publisher a third matcher

Status: fixed.

**Found by.** A review.

**Symptom.** A publisher's memory is sized for two matchers. The rebuild of an earlier ITCH session could run beside an interim matcher, a checkpoint's replay or another rebuild. No exhaustion was observed.

**Cause.** Each rebuild started at once, on a thread of its own.

**Fix.** Rebuilds run one at a time, and only while there is no other second matcher. Large checkpoints wait for them.

**Test.** `PublisherNodeTest.shouldNotRebuildAnEarlierSessionWhileAnInterimMatcherMayNeedThatMemory`.

**Cost.** A restarted publisher completes an earlier session only after it has caught up with the current day.

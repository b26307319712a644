# Bug 266: an old book is not marked stale after a publisher changes its backup

Status: open.

**Found by.** The simulator, in seeds 23258 and 68915 of 100,000.

**Symptom.** One replica's output was cut for good, and the publisher moved to the other backup. A subscriber then showed a book as current
that lacked two saved events.

**Cause.** Not diagnosed. In seed 68915, the second backup's writes had been blocked shortly before.

**Attempts.** None yet.

**Test.** `RandomScenarioTest.shouldMarkAnOldBookStaleWhileThePublisherAlternatesBetweenBackups` is an expected failure.

**Cost.** None.

# Bug 267: a publisher discards a valid checkpoint

Status: open.

**Found by.** The simulator, in seeds 26671 and 41674 of 100,000.

**Symptom.** A restarted publisher took its own checkpoint for another cluster's, which makes it replay the day.

**Cause.** The comparison that fixes bug 119; not diagnosed further. In seed 26671, the backup that answered had just installed a snapshot
beyond the checkpoint's position, and its archive had been failing.

**Attempts.** None yet.

**Test.** `RandomScenarioTest.shouldKeepThePublishersOwnCheckpoint` is an expected failure.

**Cost.** None.

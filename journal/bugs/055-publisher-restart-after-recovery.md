# Bug 55: after a recovery, each start of a publisher ends in a fatal error

Status: fixed.

**Found by.** An independent tester of the feeds.

**Symptom.** The publisher exited with status 75 and replayed the whole day, until it had a checkpoint from after the recovery.

**Cause.** It took its recovery number from the epoch of the checkpoint's entry. A rebuilt checkpoint can be at an entry from before the
recovery.

**Fix.** A starting publisher compares its checkpoint's last entry with the journal ([bug 119](119-foreign-publisher-files.md)). If that
entry has survived, the checkpoint is valid whatever recoveries followed.

**Test.** `PublisherNodeTest.shouldResumeFromACheckpointWhoseEntryHasSurvivedARecovery`.

**Cost.** None.

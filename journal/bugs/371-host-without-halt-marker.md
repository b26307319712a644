# Bug 371: a host that has missed a halt proposes a position past the loss

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** A restarted publisher halted a restored set while one replica was down. On that replica's host, `recover-partition` proposed the whole journal without a warning, and the runbook chose the highest proposal.

**Cause.** Only `halted.txt` named the lost entry. The publisher answered the command with position 0, since no replica had verified its checkpoint.

**Fix.** The publisher answers with the entry of its own checkpoint. That does not locate the fork if the publisher is down, or if the entry's epoch is above every epoch of the journal, which then looks like a lagging one.
So a halted host names the time of its last cold start, and the operator ignores the higher position of a journal with later inputs ([bug 386](386-better-journal-after-halt.md)).

**Test.** `RecoverPartitionIT.shouldKeepOnRequestWhatARestoredPartitionSavedBeforeALatePublisherHaltedIt` and `ForkPositionTest.shouldProposeTheEndOfTheBackupFromAConsumersEntryOnAHostThatHasMissedTheHalt`.

**Cost.** None.

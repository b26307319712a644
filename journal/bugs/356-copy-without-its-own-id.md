# Bug 356: the directory ID does not reveal every copy of the cluster

Status: fixed; what cannot be decided is a stated limit.

**Found by.** A review of the fixes of bugs 272 and 333.

**Symptom.** A publisher starts on a block-level clone from a copy of the cluster that had the same host name and path. Its checkpoint halts the intact partition, as in bug 119. Likewise, a cold election
adopted a copy's journal, as in bug 333, if that was such a clone or only an earlier release had written it. It also did if one peer had another epoch of the same number and the other lagged.

**Cause.** The clone has the directory ID of the original. Files of an earlier release have none. The election compared only the numbers of epochs.

**Fix.** A copy starts with a cold election, and so with a [history](../histories.md) of its own. A cold election refuses a journal whose last history neither peer has recorded.
A checkpoint whose chain continues the set's newest history cannot show a loss, so the publisher rebuilds.

**Limit.** If the original has had a cold election since the copy was made, a block-level clone of a publisher has the same files as one that saw entries which a restore has lost. It halts the set, which loses nothing.

**Test.** `ForeignDataTest.shouldNotElectACloneOfAWholeMachine`, `RollbackTest.shouldHaltForAStoredEntryOfAnotherHistoryOnlyIfTheSetHasStartedColdSince`, `ForeignCheckpointTest`, and the simulator's `RestoreScenario`.

**Cost.** A set whose two other replicas have both lost the last history waits for the operator, although the third journal may be complete.

# Bug 361: after a restore and one more election, a recovery voids the backup too

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** A restored set traded, had a handover, and was halted by a publisher. `recover-partition` proposed the day's first entry, which voided 20 fills that the backup held.

**Cause.** `earlier-saved-end` had the last saved position before the loss only until the next election.

**Fix.** Before it votes in a cold election, a replica adds its `saved-end` to the file `cold-starts`. Only a cold election can resume without saved entries.
After one, `saved-end` skips the positions of earlier epochs: a replica whose sync lagged could record an old unsaved tail as saved before the loss.

**Test.** `ForkPositionTest.shouldProposeTheEndOfTheBackupWhateverTheNumberOfHandovers` and `RecoveryEvidenceTest.shouldOfferWhatARestoredSetHasSavedButNoUnsavedEntry`.

**Cost.** Two more syncs before each vote in a cold election. The file has the last 21 of them.

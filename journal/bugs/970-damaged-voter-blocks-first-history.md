# Bug 970: Damage to one replica keeps down a day that two replicas began

Status: fixed.

**Found by.** Seed 108366 of the simulator on 0.4.0, within the fault model.

**Symptom.** That of [bug 617](617-cold-election-forgets-a-history.md), without an interrupted election.

**Cause.** Two replicas began the day, and the third never had an entry of it. Flipped bits destroyed the start of one voter's journal and its `epoch` file. The cold election excused a first history that neither
peer knew only if neither had recorded a saved position, as after the loss of a whole disk. The damaged replica still had its `saved-end`.

**Fix.** A peer with neither a journal nor a vote counts as such a lost disk. Its saved position still has to be within the candidate's journal.

**Test.** `NextDayTest.shouldResumeADayOfTwoReplicasAfterDamageToTheJournalAndTheVoteOfOne`.

**Cost.** None.

# Bug 345: a copy's journal is elected if a peer has an unsaved tail

Status: fixed.

**Found by.** An independent tester of the fix of bug 333.

**Symptom.** The original cluster reported a fill that only its copy had made.

**Cause.** That fix required both peers' journals to be prefixes of the copy's, and left the rest to the truncation guard, which rightly removes an unsaved tail.

**Fix.** Only the peers' last epochs count. So do those that their journals once reached, or a damaged peer would have kept a moved directory from its election.

**Test.** `ForeignDataTest.shouldNotElectACopyWhileAPeerHasAnUnsavedTail` and `shouldElectACopiedJournalWhoseLastEpochADamagedPeerOnceHad`.

**Cost.** None.

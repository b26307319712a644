# Bug 901: A forced switch back keeps void entries, and loses the successor's

Status: fixed.

**Found by.** A review, confirmed in the simulator.

**Symptom.** A former active site had become the standby, but was cut off before it compared its journals. A forced promotion of it kept entries that members knew to be void, and lost all that the other site had traded, although that site answered.

**Cause.** The command only appended to journals, and these ended on another branch.

**Fix.** A replica whose last entries a later recovery has voided moves its data aside, as a standby does, and the command copies the day. It empties one replica first, and the others only once that one has their valid entries.

**Test.** `PromotionLossTest.shouldReplaceTheVoidEntriesOfAFormerActiveSiteThatHasNeverFollowed`.

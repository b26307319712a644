# Bug 707: a restarted standby sets aside the last copy of saved entries

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** The active site was restored from copied files while the standby was down. When the standby returned, its replicas moved the later fills to `data/void`, and the active site went on trading without them.

**Cause.** A standby may start on a former primary's directory, whose last entries need not be saved. So it presented no evidence, and took any difference as its own fault.

**Fix.** A standby records in `saved-end` how far it has followed. At a start it presents that entry, as a publisher presents its checkpoint: the set halts if it lacks it, unless an operator's recovery has voided it.
Only then does the standby verify its later entries. A running standby presents its last entry whenever it reconnects.

**Rejected.** Using the first value of `saved-end`. A cold election waits for a journal that reaches it, so one damaged replica that was ahead of its peers would have blocked a promotion.

**Test.** `StandbyTest.shouldHaltARestoredActiveSetThatLacksEntriesOfARestartedStandby`. `shouldSetAsideAFormerPrimarysUnsavedEntryWithoutAHalt` shows the other side.

**Cost.** A standby writes one sector every 10 ms, and syncs it twice a second. Earlier releases ignore the second value, and a standby that they have left presents its snapshot's position.

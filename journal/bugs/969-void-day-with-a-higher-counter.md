# Bug 969: a void day with a higher counter keeps its date's directory

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** As in [bug 967](967-repeated-date-reads-a-void-history.md), if the lost cluster had passed through more days than the restored one on its way to that date. A restore of copied files had the same effect.

**Cause.** Day counters of two histories were compared as if they were of one. Copied files raise no number at all.

**Fix.** The rollover compares the recovery numbers first, and then the counters. If both are equal, a journal takes the name if it has a [history](../histories.md) that the other lacks.

**Test.** `NextDayTest.shouldGiveTheDirectoryOfALostDayWithAHigherCounterToTheSameDate` and `shouldGiveTheDirectoryOfAVoidHistoryToCopiedFilesThatEndTheDayAgain`.

**Cost.** A rollover that finds an equal directory reads both journals from their last snapshots.

# Bug 967: a date that begins again after a restore is read from its void history

Status: open.

**Found by.** Independent model-run testing.

**Symptom.** A cluster ended a day, and was restored in place from the previous close. After that date had begun and ended again, `export-trades --day` and `find-order --day` showed the void trade and lacked the valid one, with exit status 0. `trades.csv` was right.

**Cause.** The fix of [bug 958](958-past-day-reads-a-void-history.md) gives `data/DAY/NODE` to the journal with the later recovery in its epoch. A date that is [renumbered](../lost-days.md) has its number in the configuration, and both journals' epochs say 0.

**Possible fix.** Let the day's first recovery number be part of a directory's identity, or compare the journals' first histories. Neither has been tried.

**Workaround.** Before a restore in place, move away each `data/DAY` from the backup's date on.

**Test.** `NextDayTest.shouldGiveTheDirectoryOfALostDayToTheSameDateThatBeginsAndEndsAgain` is an expected failure.

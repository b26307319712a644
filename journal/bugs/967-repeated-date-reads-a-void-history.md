# Bug 967: a date that begins again after a restore is read from its void history

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A cluster ended a day, and was restored in place from the previous close. After that date had begun and ended again, `export-trades --day` and `find-order --day` showed the void trade and lacked the valid one, with exit status 0. `trades.csv` was right.

**Cause.** The fix of [bug 958](958-past-day-reads-a-void-history.md) gives `data/DAY/NODE` to the journal with the later recovery in its epoch. A date that is [renumbered](../lost-days.md) has its number in the configuration, and both journals' epochs say 0.

**Fix.** Each replica of a renumbered day stores that number in `first-recovery-number`, and the comparison adds it. That also corrects the rebuilding of the date's ITCH session. [Bug 969](969-void-day-with-a-higher-counter.md) remains.

**Test.** `NextDayTest.shouldGiveTheDirectoryOfALostDayToTheSameDateThatBeginsAndEndsAgain`.

**Cost.** One sync at a replica's first start on such a day.

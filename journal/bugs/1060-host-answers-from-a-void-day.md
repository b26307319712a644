# Bug 1060: a host that has only the void history of a day answers from it

Status: fixed.

**Found by.** A review of the fix of [bug 958](958-past-day-reads-a-void-history.md).

**Symptom.** After a restore in place, `find-order --day` printed a void trade with exit status 0, until that date had ended again on the host. A host that was down then, or a date that never began again, stayed so.

**Cause.** A copy counted as void only beside a copy with a higher recovery number.

**Fix.** `lost-history.csv` keeps a row for each restore and each promotion with a loss, with the day that it continued. A copy of that day or a later one with a lower number is void.
Inquiries and `wex order reports` then fail and say so, and no node serves it as an ended ITCH session or its journal. [Bug 1241](1241-void-days-that-numbers-miss.md) added the days whose numbers do not show it.

**Limit.** `wex check` and `wex journal` read what they are given.

**Test.** `RestoreIT.shouldReadOnlyTheLatestHistoryOfADayAfterAnOlderAndANewerBackupWereRestored`, `LostHistoryTest`.

**Cost.** None. `days/DAY/trades.csv` still has the void trades.

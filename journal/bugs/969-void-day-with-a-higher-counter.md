# Bug 969: a void day with a higher counter keeps its date's directory

Status: open.

**Found by.** Independent model-run testing.

**Symptom.** As in [bug 967](967-repeated-date-reads-a-void-history.md), if the lost cluster had passed through more days than the restored one on its way to that date. It was seen once.

**Cause.** Day counters of two histories are compared as if they were of one.

**Possible fix.** Compare the recovery numbers first. It has not been tried.

**Workaround.** Before a restore in place, move away each `data/DAY` from the backup's date on.

**Test.** None yet.

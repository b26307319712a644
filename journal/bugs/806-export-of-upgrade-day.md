# Bug 806: `export-trades --day` fails for a day that an earlier release began

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** It failed with "only its trades.csv has the trades".

**Cause.** Such a day has no trade log, and only the current day's export replayed the journal instead.

**Fix.** `StoredPartition` replays it too, and fails at a damaged entry, so that another copy is read.

**Test.** `StoredPartitionTest`.

**Cost.** Each such export replays the whole day.

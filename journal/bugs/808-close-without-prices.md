# Bug 808: `close` succeeds without `prices.csv`

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After an upgrade that followed the earlier release's close, neither `close` nor `next-day` wrote the official prices. Nor was a deleted file written again.

**Cause.** The export counted as complete once `trades.csv` was.

**Fix.** It needs both files.

**Test.** `ClosingFilesIT`.

**Cost.** None.

# Bug 1185: a date that begins twice publishes the first attempt's official closes

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After a corrected date or a restore, `prices.csv` gave each untraded symbol the close of the date's earlier attempt, even the price of a void trade.

**Cause.** The fix of bug 804 kept the untraded rows of any existing file, and all histories of a date share its directory.

**Fix.** The export no longer reads that file. The matcher records each symbol's reference price at the close, so the rows depend only on the day's journal, also if the file was deleted or the first export failed.

Testing that fix showed two remainders, which are fixed too: a symbol that was listed after the close got a row, and a second close without new trades kept the first one's file although a price had changed.

**Test.** `OfficialPricesTest`, `ClosingFilesIT`, `TradingStatusTest.shouldKeepTheReferencePriceOfTheCloseUntilTheNextClose`.

**Cost.** 4 bytes per book. For a market that an earlier release closed, the current prices count.

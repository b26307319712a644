# Bug 726: cancels that need a search on disk make other members' orders busy

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A session with 400,000 refused ClOrdIDs flooded cancels of unknown orders, and 36-41% of another member's orders got busy.

**Cause.** Deferring a request is cheap, so it passed the read quota. A search then journaled 10,000 results at once, and one iteration applied them all.

**Fix.** A search journals 100 results at a time, each batch after the previous one is applied. From format 6, one result releases at most 100 inputs instead of 1,000.

**Test.** `BulkWorkTest.shouldApplyTheResultsOfASearchInSmallBatches`.

**Cost.** A session's deferred requests are answered at 100 per save.

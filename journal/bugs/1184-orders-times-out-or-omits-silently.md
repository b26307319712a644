# Bug 1184: `orders` times out while it makes progress, and succeeds without ClOrdIDs

Status: fixed.

**Found by.** Independent model-run testing, by reading, and a review.

**Symptom.** One timeout of 30 s covered all pages of a partition, so 5 million orders could not be listed over a round trip of about 12 ms or more (by calculation). With a FIX shard down, the list lacked ClOrdIDs, and the exit status was 0.

**Cause.** The deadline was set once, and the shard's failure was only a warning.

**Fix.** Each new page restarts the timeout. Missing ClOrdIDs give exit status 3.

**Test.** `ProgressDeadlineTest`, `InquiryIT.shouldListOrdersWithoutTheClOrdIdsOfAShardThatIsDown`.

**Cost.** None.

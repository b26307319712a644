# Bug 849: After a restore, a large member's drop copy is evicted at every login

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With 3 million open orders in several sessions, no login got their cancellations or any later report.

**Cause.** A recovery cancels all orders under one timestamp. The merge can order such reports only once it holds all of them.

**Fix.** Within an entry, a replica starts a clock step after every 65,536 reports, so no more share a time in [the merge](../drop-copy-merge.md).

**Test.** `LargeDropCopyTest.shouldReplayManyReportsOfOneTimestamp`.

**Cost.** Each such step stores 20 bytes in the snapshot for each session that has a report in it. A later search of such a session's reports by time reads all of them. Entries that an earlier release wrote have no steps.

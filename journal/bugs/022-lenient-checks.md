# Bug 22: checks are weaker than the promises

Status: open.

**Found by.** The [fourth review](../check-reviews.md#fourth-review) of changed checks.

**Symptom.** `wex check` allowed 255 ms for the 5 ms limit, and skipped FIX orders. System tests retried after `BUSY`, one without a bound.
FIX's `OverloadTest` ran unsynced. `wex chaos` has no stalling subscribers.

**Cause.** A client cannot tell a TCP retransmission from a wait in the exchange, and a paused test machine causes rightful `BUSY` replies.
A FIX history kept only whole seconds of TransactTime. A subscriber that resumes during an injected outage of a whole tier would be
judged late.

**Attempts.** FIX orders are now timed to the millisecond, and `SyncedOverloadTest` covers synced journals. `RecoverPartitionIT` allows ten attempts, and `OrderIT` again
compares a drop copy's `BUSY` reports. Three parts remain, and are untried: the default allowance of 250 ms, a system test in which a first order
must be accepted, and stalls in `wex chaos`, for which the checker needs the times of the injected outages.

**Test.** `SequencingDelayTest.shouldTimeAFixOrderToTheMillisecond` for the fixed part. `CheckAllowanceIT` is expected to fail.

**Cost.** None.

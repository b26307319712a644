# Bug 802: `find-order` omits a refusal in another partition

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A cancel that named a symbol of another partition got `NOT_OPEN`, which `find-order --order-id` did not list.

**Cause.** The search of a partition ended silently at the first higher order ID, if the order was unknown there.

**Fix.** It continues. Where the index ends early, it stops after one page like the search of a closed order, names the time that it reached, and exits with 1.

**Test.** `ReportSearchTest.shouldFindALateRefusalOfAnOrderThatThePartitionNeverAccepted`.

**Cost.** Each other partition reads up to one page of 128 groups more. Not timed.

# Bug 475: a failover ends the pre-open of a cluster's first day

Status: fixed.

**Found by.** Reading, after `RecoverPartitionIT` had failed once: `recover-partition` asked about a tail whose only input was an open that no operator had sent.

**Symptom.** On a cluster's first day, a failover during the pre-open ran that partition's opening auctions.

**Cause.** Each primary of that day journals an open unless the market is closed, so that ITCH announces market hours. That changed nothing until the pre-open was added.

**Fix.** It does not journal one during the pre-open. A recovery no longer asks about a tail that has only this input, which a restored primary can journal in the milliseconds before it halts.

**Test.** `OperatorCommandsTest.shouldStayInTheFirstDaysPreOpenThroughAFailover`. `JournalTailTest` has the journal that the recovery's race leaves.

# Bug 364: a notice cannot name lost reports whose numbers a kept report has

Status: fixed.

**Found by.** A review of the fix of bug 352.

**Symptom.** A restored partition trades until a publisher halts it, and the operator keeps those entries instead of confirming the proposal. A session that had reports both before and after the restore gets a notice that names its lost reports as surviving.

**Cause.** A lost report and a kept one have the same number, and a notice has one last surviving number N.

**Fix.** No single number is right for all clients, so each gets its own. The gateway compares the member's [stream history](../histories.md) with the partition's, sends an unsequenced notice for the lost reports, and delivers the kept ones.
A FIX member would get an ExecID twice, so a shard beyond the fork rules out keeping those entries.

**Test.** `RecoverPartitionIT.shouldNameALostReportWhoseNumberAKeptReportHasUsedAgain`, and the simulator's `RestoreScenario`.

**Cost.** None.

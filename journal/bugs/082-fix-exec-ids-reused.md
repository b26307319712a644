# Bug 82: After a halted shard's restart, refusals reuse ExecIDs

Status: fixed.

**Found by.** Two independent testers.

**Symptom.** Members that skip known ExecIDs dropped the answers to new orders.

**Cause.** The counter restarted at 0.

**Fix.** It starts from the time in microseconds, as native order IDs do.

**Test.** `ForgottenOrderTest.shouldNotReuseTheExecIdOfARejectAfterTheShardHasLostItsJournal`.

**Cost.** Those ExecIDs end in 16 digits.

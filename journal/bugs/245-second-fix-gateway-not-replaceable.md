# Bug 245: the second lost FIX gateway of a shard cannot be replaced

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** After two machines of a shard were lost, `replace` refused the second for good.

**Cause.** The fix of bug 117 made an exception only after `recover-partition`, which a shard does not have.

**Fix.** A shard gives up its journal by starting empty. So FIX gateways can be replaced once all remaining ones run with empty journals.

**Test.** `RepeatedRecoveryIT.shouldReplaceTwoFixGatewaysOneByOneOnlyAfterTheRecoveryOfTheThird`.

**Cost.** None.

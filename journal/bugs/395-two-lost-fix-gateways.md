# Bug 395: Two lost FIX gateways cannot be replaced one by one

Status: fixed.

**Found by.** A tester who followed the operator's manual.

**Symptom.** `replace` refused each until the other ran, so they could not move to different hosts.

**Cause.** It guessed that the operator had given up a shard's journals from all remaining peers being empty, which one that is down cannot confirm.

**Fix.** The source of a `recover-fix-shard` states that, as a partition's does. On loopback, `replace` also no longer waits for a node to be ready while its set lacks another.

**Test.** `RepeatedRecoveryIT.shouldReplaceTwoFixGatewaysOneByOneOnlyAfterTheRecoveryOfTheThird`.

**Cost.** None.

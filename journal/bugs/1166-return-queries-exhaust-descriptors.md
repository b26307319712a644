# Bug 1166: the queries for a return use up a FIX primary's descriptors

Status: fixed.

**Found by.** Independent model-run testing of the fix of [bug 846](846-restart-concentrates-sessions.md).

**Symptom.** 800 FIX sessions had left a gateway, which came back during a partition's outage. The shard's primary then reached its limit of 2,048 descriptors, and exited.

**Cause.** Each displaced session asked its first gateway on a connection of its own, outside the shard's budget, and kept that open while a partition was missing.

**Fix.** The session names that gateway in a `ReturnRequest` on its own connection. Its current gateway treats it like a session that the other has lent it: one connection watches that peer for all, and `MoveSession` returns them.
The session repeats the request at each login, so a rolling restart loses nothing.

**Test.** `GatewayQueryTest.shouldOpenNoSocketPerSessionWhileItsFirstGatewayLacksAPartition`.

**Cost.** A new message of version 5. A session returns only if it lists the gateway by the address in the cluster file, and the two gateways reach each other.

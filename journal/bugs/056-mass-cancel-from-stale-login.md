# Bug 56: A restarted program's mass cancel covers nothing

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** `MASS_CANCELED` with a count of 0, after which the earlier orders traded.

**Cause.** While a partition is down, a gateway accepts login number 1 although it is stale. The mass cancel kept that as its
`firstLoginNumber`, so it covered only the orders before login 1.

**Fix.** A login carries a random `clientId`. Each partition stores the first login of the current client, and the gateway raises
`firstLoginNumber` to it. Raising it in the library when it adopts a number was rejected: reconnections can pass the stale number without
any rejection, and one number for all partitions cancels later orders in those that were up.

**Test.** `CancelRetryTest.shouldMassCancelTheOrdersOfAnEarlierProcessFromAnUnconfirmedLogin`,
`shouldKeepLaterOrdersWhenAnotherPartitionRefusesTheLoginOfAMassCancel`.

**Cost.** New fields in protocol 3 and partition state 4. A client of an earlier version has the bug until it is upgraded.

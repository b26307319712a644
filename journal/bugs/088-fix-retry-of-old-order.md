# Bug 88: The retry of an old filled order is answered as rejected

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** After 4,096 later orders had closed, it got OrdStatus 8 and CumQty 0.

**Cause.** The order was gone, and the reject filled in a state.

**Fix.** FIX has no OrdStatus for unknown, so the shard keeps the final state: two bits for each order, and a record for one with fills.

**Test.** `ForgottenOrderTest`.

**Cost.** About 55 bytes for the rest of the day for each order with fills, by calculation. Each ClOrdID of the order finds that state.

# Bug 299: The retry of a second replace reports a filled order as rejected

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** After 4,096 later orders had closed, the answer had OrdStatus 8 and OrderID NONE.

**Cause.** An old order's final state was stored only under its first ClOrdID.

**Fix.** It is stored under all of them.

**Test.** `ForgottenOrderTest.shouldAnswerTheRetryOfASecondReplaceWithTheFinalState`.

**Cost.** Each further ClOrdID of an old order takes as much memory as the first, apart from the record of its fills.

# Bug 921: a FIX order with broken shares ends as filled

Status: fixed.

**Found by.** A review against the FIX 4.4 specification.

**Symptom.** 400 of 1,000 shares were broken. After the rest had traded, the report had OrdStatus 2 with CumQty 600. With the break after the last fill, the same order ended as canceled.

**Cause.** The status followed from LeavesQty alone.

**Fix.** From format 6, a message with CumQty below OrderQty has OrdStatus 4 in place of 2. While the order is open, OrderQty still exceeds CumQty plus LeavesQty: reopening the shares was [bug 460](460-replace-reopens-broken-shares.md), and a lower OrderQty would change the meaning of a replace that is in flight.

**Test.** `RecoveryNoticeTest.shouldNotCallAnOrderFilledThatLacksBrokenShares`.

**Cost.** None.

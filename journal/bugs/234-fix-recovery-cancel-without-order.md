# Bug 234: A FIX drop copy reports a wrong order after a void fill

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** The cancel of the reopened order had OrderID NONE, OrderQty 0 and OrdType market.

**Cause.** A drop copy forgets an order when it closes.

**Fix.** After a notice that voids reports, the drop copy logs in again, and restores that stream's orders from the surviving reports
without sending them. A trading session that has closed 4,096 orders since the void fill describes the order from the cancel's own fields,
with the native order ID as ClOrdID.

**Test.** `RecoveryNoticeTest.shouldDescribeANativeOrderWhoseLastFillIsVoid`.

**Cost.** One replay of the stream after a recovery.

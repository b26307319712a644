# Bug 1162: a drop copy's `requestOpenOrders` never calls back

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** The call returned, and the library polled every 5 ms for ever.

**Cause.** A listing ends when the session's own stream has reached the last page's position. A drop copy has no such stream.

**Fix.** The call throws, and names `OrderTracker.getOrders`. One that precedes the first replay's end terminates the drop copy with that cause. An empty list would read as a member without orders.

**Test.** `OpenOrderListTest.shouldRefuseTheRequestOfADropCopy` and `shouldEndADropCopyWhoseRequestPrecededItsLogin`.

**Cost.** None.

# Bug 954: after one large basket, an idle gateway throttles its session

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Three seconds after a basket of 10,000 orders had been answered, the client library refused up to a third of 500 further orders with reason 43.

**Cause.** `SessionCredit` ends an interval at the next request. After a pause, that interval had the basket's long waits and a read rate near 0, so the credit fell to its minimum.

**Fix.** The request that ends an interval counts among its waits. One that has not waited shows that the queue has drained, and the low rate then ends the limit.

**Test.** `SessionCreditTest`.

**Cost.** None.

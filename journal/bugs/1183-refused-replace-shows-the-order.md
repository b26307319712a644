# Bug 1183: `find-order` shows a refused FIX replace with the order's quantity and price

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** The row of a refused replace to 200 shares said `replace`, 100 shares and the old price.

**Cause.** A shard stores the OrderCancelReject, which describes the order and not the request.

**Fix.** That row has no quantity and no price.

**Test.** `MessageSearchTest`.

**Cost.** The request's values are only in the shard's journal.

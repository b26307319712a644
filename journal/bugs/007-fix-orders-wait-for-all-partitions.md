# Bug 7: FIX orders in flight at a failover wait for every partition

Status: fixed.

**Found by.** A review of the documented limits against the requirements.

**Symptom.** Orders that were lost with an order gateway had no answer while any other partition was down.

**Cause.** The shard did not know the partition of an order, so it answered only after the replay of all of them.

**Fix.** After each partition's replay, the link asks the order gateway whether that partition's journal lists the symbol, and then answers
busy. The shard's own files were not used: if they named the wrong partition, a live order would get busy.

**Test.** `LostOrderTest`.

**Cost.** One message per symbol and partition, at a login that has lost orders.

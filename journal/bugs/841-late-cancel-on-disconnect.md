# Bug 841: After a gateway's failure, orders trade seconds past their grace period

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With 5,000 sessions, the last one's order traded 5.5 s late.

**Cause.** Each `DisconnectInput` can remove 256 orders, so the primary journaled one per millisecond. A session's orders traded until its turn.

**Fix.** The primary journals the inputs of 256 due sessions in each iteration of its event loop. All but the first have `defersRemoval`, so they only stop the orders from trading, and the usual steps remove them.

**Test.** `MassDisconnectTest`.

**Cost.** One byte in the input. The log has one line for those sessions.

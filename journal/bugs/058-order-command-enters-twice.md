# Bug 58: One wex order enter buys several times

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** One command left 200 to 400 shares in the book.

**Cause.** The command took any `BUSY` for its answer, also a replayed one of another request, and sent the order again under a new ID.

**Fix.** It matches answers by `requestId`, and prints no report that precedes its login.

**Test.** `ConsoleSessionTest.shouldNotTakeAReplayedBusyForTheAnswer`.

**Cost.** None.

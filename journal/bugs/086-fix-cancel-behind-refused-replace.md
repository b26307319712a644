# Bug 86: A cancel that names a refused replace finds no order

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** It got "unknown order", and the order stayed open.

**Cause.** A replace with a Reject never reached the state machine. Past a session's limit, only the first 1,000 refused ClOrdIDs were kept.

**Fix.** Both kinds of ClOrdID name their order without being used up, and a cancel's OrderID finds the order too. A session can send any number of them,
so a first fix kept only the newest. The older ones now move to the output log, in blocks of about 1,600.

The state machine cannot read the disk. So it defers a request that names a ClOrdID which is neither used nor in memory, if its session has such blocks. The primary
searches them and journals the result. The session's later requests wait behind that one, so the outcome is that of a later arrival.

**Test.** `CancelTargetTest` and `OldRefusedClOrdIdTest`.

**Cost.** One more table entry for each order, and 16 bytes of disk for each old ID. Only in a session with over 2,600 superseded IDs: a request with an old
or unknown OrigClOrdID delays the session's later requests by a read of those blocks, and the orders and replaces among them get busy.

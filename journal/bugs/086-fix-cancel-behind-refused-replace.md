# Bug 86: A cancel that names a refused replace finds no order

Status: open.

**Found by.** An independent tester of FIX.

**Symptom.** It got "unknown order", and the order stayed open.

**Cause.** A replace with a Reject never reached the state machine. Past a session's limit, only the first 1,000 refused ClOrdIDs were kept.

**Fix.** Both kinds of ClOrdID name their order without being used up, and the newest are kept instead of the first. Each order also
keeps its latest, whatever other orders get. Beyond those, a cancel's OrderID finds the order.

**Test.** `CancelTargetTest`, in which `shouldCancelByARefusedClOrdIdThatManyOthersHaveSuperseded` is an expected failure.

**Cost.** One more table entry for each order. One limit remains: without its OrderID, a cancel finds no order by a refused ClOrdID that a later
refused one of the same order has superseded, once 1,000 more have been superseded. The guide of fbfc45e stated no limit. But a session can
send any number of such IDs after it has used up its memory, so no bounded table can hold them all.

# Bug 722: a member-wide mass cancel acts twice

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A later order of the member's other session was canceled. In one case the FIX session was past its memory share and repeated the ClOrdID. In the other, its order gateway failed while one partition was paused. A resend of the native client did the same, as the manual said.

**Cause.** Past its limit, a session recorded no cancel's ClOrdID, because no order of its own could follow. And a partition bounded a resend by the sender's order IDs, which say nothing about other sessions' orders.

**Fix.** From rules 5, a partition keeps the login and order ID of a session's latest member-wide mass cancel for each symbol. A copy that was first sent no later cancels only the sender's own orders. The mark alone cannot decide that: a later cancel, or an earlier process, can have raised it before the first copy arrives. From format 6, a FIX session records 1,000 such ClOrdIDs past its limit, and further ones get ReasonCode 104.

**Test.** `ProtectionsTest.shouldCancelTheOtherSessionsOnlyAtTheFirstCopyOfAMemberWideMassCancel`, `MemberWideCancelTest.shouldNotCancelALaterOrderOfAnotherSessionWhenTheShardResends` and `MemoryLimitTest.shouldRunAMemberWideMassCancelOnceOrRefuseIt`.

**Cost.** A snapshot has 4 bytes per session, and 20 for each symbol of such a request. The answer still counts only the sender's orders, as 0.4.0 documents: each session gets the count of its own reports.
A total is not known until every session's removal has ended, and would no longer match the sender's reports. FIX cannot omit the count either, because the released dictionary requires TotalAffectedOrders.

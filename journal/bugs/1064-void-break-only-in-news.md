# Bug 1064: a void trade break reaches FIX only as News text

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A recovery lost an operator's break and kept the trade. An order management system kept the ExecType H, and so a wrong position. If the trade was void too, it got a second H.

**Cause.** The shard corrected its order, but FIX cannot cancel an H, so it sent nothing.

**Fix.** The fill is sent again as ExecType F, with `-R1` after its ExecID, since a member drops a known ExecID. A later H refers to that ExecID.
The stored message refers to the fill's, as an H does, so the order may have left memory. `find-order` shows it as `reinstated`.

It caused [bug 1201](1201-repeated-break-names-unknown-fill.md).

**Test.** `RecoveryNoticeTest.shouldSendAFillAgainWhoseBreakIsVoidAndReferToThatInALaterBreak`.

**Cost.** Five bytes in a stored H. Journals before FIX format 6 replay as before.

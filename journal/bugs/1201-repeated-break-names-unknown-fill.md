# Bug 1201: a repeated break names an ExecID that a drop copy lacks

Status: fixed, with a limit after the loss of a shard's journals.

**Found by.** Independent model-run testing of the fix of [bug 1064](1064-void-break-only-in-news.md).

**Symptom.** A recovery voided a break, and the operator repeated it. A FIX drop copy that logged on after the recovery got the fill, and then an ExecType H that named the fill's ExecID with `-R1`. Its position kept the broken trade.

**Cause.** A drop copy gets copies of the trading session's messages. The reinstatement was left out for one that had not read the void break, but the later H referred to it.

**Fix.** Each message of a notice is copied if the drop copy has the fill that it concerns. One that has the fill and lacks the void break gets that break first, so all readers hold the same ExecIDs.
That missed a notice which a second recovery had voided, as further testing showed. A drop copy now gets the corrections of those too.

**Limit.** If the shard then also loses all its journals, no node knows that the fill was reinstated, because the partition has lost that break. The next H names the first ExecID, and the member matches it by SecondaryExecID.
A reinstatement under the first ExecID would need no such state, but members drop a known ExecID.

**Test.** `RecoveryNoticeTest.shouldReferOnlyToExecIdsThatALaggingDropCopyHolds` and `shouldGiveADropCopyTheReinstatementOfANoticeThatALaterOneVoids`.

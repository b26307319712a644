# Bug 329: A FIX drop copy is not told of fills that were voided before the upgrade

Status: fixed.

**Found by.** A review of the fix of [bug 80](080-fix-drop-copy-void-fills.md).

**Symptom.** After a partition's recovery under a released version and an upgrade on the same day, the drop copy still had a void fill and no News.

**Cause.** The released formats sent that News only to the trading session, and the upgrade skips the reports that they have applied.

**Fix.** Their replay lists each News that voids reports, for the drop copies of that time. The upgrade sends them. Valid reports have followed by then, so the
Text also names the ExecID at which the void ones end.

**Test.** `ReleasedFormatTest.shouldTellADropCopyWhichReportsWereVoidedBeforeTheUpgrade`.

**Cost.** None.

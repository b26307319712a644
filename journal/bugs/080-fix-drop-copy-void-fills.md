# Bug 80: A FIX drop copy is not told that a FIX session's fills are void

Status: fixed.

**Found by.** Two independent testers.

**Symptom.** After a recovery it kept a void fill.

**Cause.** The News went only to the trading session.

**Fix.** The drop copy reads that session's stream, notice included, and refers to the same News and cancels.

**Test.** `RecoveryNoticeTest`.

**Cost.** None.

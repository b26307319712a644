# Bug 925: on a renumbered day, a FIX member never learns that its fills are void

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A member had traded on a day that was lost and then began again. Its engine refused three Logon replies for their low numbers, accepted the fourth, and so skipped the News that voided its fills.

**Cause.** Only the restored day's shard required a reset. That of a renumbered day started as new.

**Fix.** On such a day, a session's first Logon needs MsgSeqNum 1. Requiring ResetSeqNumFlag would have refused, for ten days, the engines that start each day at 1 without it.

**Test.** `RenumberedDayTest`.

**Cost.** On those days, an engine whose first Logon was lost also needs a reset.

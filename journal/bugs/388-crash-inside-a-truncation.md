# Bug 388: a crash inside a truncation makes the journal count as damaged

Status: fixed.

**Found by.** The simulator, with seed 22708 at the time.

**Symptom.** A replica crashed while it removed unsaved entries, and restarted as damaged. After one machine was replaced, the set elected no primary. Nothing was lost.

**Cause.** `synced-end` was lowered only after the truncation.

**Fix.** It is lowered first. It is a lower bound, so a journal that is longer is intact.

**Test.** `InterruptedTruncationTest` crashes the replica at each system call.

**Cost.** None.

# Bug 847: sessions that left a slow gateway may never return

Status: open.

**Found by.** Independent model-run testing.

**Symptom.** If the receiving gateway has a surge while the sessions are still moving, it never sends them back.

**Cause.** `SessionBalancer` forgets the borrowed sessions that are not logged in at that moment.

**Fix.** None has been tried.

**Test.** None yet.

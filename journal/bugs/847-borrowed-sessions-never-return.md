# Bug 847: sessions that left a slow gateway may never return

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** If the receiving gateway has a surge while the sessions are still moving, it never sends them back.

**Cause.** `SessionBalancer` forgets the borrowed sessions that are not logged in at that moment.

**Fix.** It forgets a session only when it has sent it away, or when that is still absent 24 s after the transfer.

**Test.** `SlowMachineTest.shouldReturnASessionThatArrivesAfterASurgeAtTheSharedGateway`.

**Cost.** None.

# Bug 311: A FIX primary's stalled disk makes every order busy if one backup is distant

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** With one backup 12 ms away, 216 of 216 orders got busy during the stall. With syncs of 8 ms on all nodes and no fault, 94% did.

**Cause.** The fix of bug 8 took the time on the wire from the first acknowledgement, but without the primary's copy the second saves an
entry. It also allowed one sync per save, although a group commit can span two.

**Fix.** It uses the later of the acknowledgements that have arrived when the entry is applied, and allows two syncs to an order that
arrives during an earlier save.

**Test.** `SyncedOverloadTest.shouldNotCountThePathToADistantBackupWhileThePrimarysDiskIsStalled` and `shouldAcceptAStreamOfOrdersWithSteadySlowSyncs`.

**Cost.** The 5 ms of such an order leave out one more sync.

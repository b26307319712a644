# Bug 311: A FIX primary's stalled disk makes every order busy if one backup is distant

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** With one backup 12 ms away, 216 of 216 orders got busy during the stall. With syncs of 8 ms on all nodes and no fault, 94% did.

**Cause.** The fix of bug 8 took the time on the wire from the first acknowledgement, but without the primary's copy the second saves an
entry. It also refused orders on arrival once the oldest unsaved entry was 5 ms older than one sync, although a save can span two.

**Fix.** It uses the later of the acknowledgements that have arrived when the entry is applied, and allows two syncs on arrival.

**Test.** `SyncedOverloadTest.shouldNotCountThePathToADistantBackupWhileThePrimarysDiskIsStalled` and `shouldAcceptTheOrdersThatArriveLateInASlowSync`.

**Cost.** That of bug 8 remains: with continuous syncs of 8 ms, 35 to 50% of the simulated orders wait over 5 ms for the next, and get busy.

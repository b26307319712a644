# Bug 846: a rolling restart leaves most sessions on one gateway

Status: open.

**Found by.** Independent model-run testing.

**Symptom.** After `wex admin restart --kind gateway`, one of four gateways kept three quarters of 600 library sessions.

**Cause.** Nothing returns sessions to a gateway after its drain. Since that test, a saturated gateway asks sessions to move, but an idle one does not.

**Fix.** None has been tried.

**Test.** None yet.

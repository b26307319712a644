# Bug 846: a rolling restart leaves most sessions on one gateway

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After `wex admin restart --kind gateway`, one of four gateways kept three quarters of 600 library sessions.

**Cause.** Nothing returns sessions to a gateway after its drain. Since that test, a saturated gateway asks sessions to move, but an idle one does not.

**Fix.** A session of the library remembers its first gateway, or the last to which the exchange has sent it. At first it asked that gateway itself, every 12 to 24 s, which caused bugs [1166](1166-return-queries-exhaust-descriptors.md) and 1167. It now names it to its current gateway, which sends it back.

Gateways could not do this alone: they do not know a session's list, a rolling restart erases what they remember, and equal counts would undo a placement by load.

**Test.** `GatewayReturnTest`.

**Cost.** One more login for each session that has left. Programs with an earlier library and [FIX sessions](1207-fix-link-returns-across-a-cut.md) stay where they are.

# Bug 67: A cut-off gateway keeps new members for up to 32 s

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** Cancels waited, and cancel on disconnect fired.

**Cause.** One delay per gateway doubled at each disconnection of anybody.

**Fix.** The delay is per session and client. A new login is sent on at once. One that returns stays 1.5 s, and longer only if no better
gateway is known.

**Test.** `GatewayIsolationTest.shouldMoveEachNewLoginAtOnceHoweverManyPrecededIt`.

**Cost.** A member that knows only the cut-off gateway reconnects every 1.5 s.

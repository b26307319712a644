# Bug 750: One member's mass cancels for all its sessions block other members' orders

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With 5,000 configured sessions, a flood of them from a member without orders made 98% of another member's orders busy.

**Cause.** The matcher copied and filtered the whole session table for each request, and the gateway's window charged it like any mass cancel.

**Fix.** The matcher indexes the sessions by member. The window also charges one order for each of the member's sessions.

**Test.** `ProtectionsTest.shouldCancelForAllSessionsOfAMemberWithoutVisitingOtherMembers`.

**Cost.** An index entry for each session.

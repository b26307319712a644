# Bug 27: a new session trades without its member's protections

Status: fixed.

**Found by.** Independent testers of matching and of the operator's commands.

**Symptom.** Between the publication of an account and its journal entry, its orders passed the limits and the kill switch.

**Cause.** The matcher took a session without rules for an unrestricted member of its own.

**Fix.** Under matching rules 3 its enters and replaces get `SESSION_RULES_MISSING`, and its cancels work. Rules that name a blocked member
cancel the session's orders.

**Test.** `LateReferenceDataTest`, and `InterruptedCommandsIT.shouldRejectTheOrdersOfASessionUntilItsInterruptedAdditionIsRepeated`. A
released test of drop copies traded in such a session, and now journals its rules first.

**Cost.** A new account trades only once its command has succeeded.

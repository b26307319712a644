# Bug 349: A login from `held-logins` is dated too early

Status: fixed.

**Found by.** An independent tester of the fix of bug 122.

**Symptom.** After a restart of all gateways, the partition discarded the stored login, and canceled orders by the setting of the one before.

**Cause.** The gateway converted the stored time with the event loop's cached time, which preceded the warm-up. The login then seemed older than its predecessor.

**First fix.** It reads the clock.

**Fix.** A login counts only where it was confirmed, and the member is told where that is ([logins-and-resends](../logins-and-resends.md)). That replaces the stored and copied logins.

**Test.** `LoginConfirmationTest.shouldApplyAClosedLoginOnlyWhereItWasConfirmed`.

**Cost.** None.

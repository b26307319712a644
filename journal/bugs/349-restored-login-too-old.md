# Bug 349: A login from `held-logins` is dated too early

Status: fixed.

**Found by.** An independent tester of the fix of bug 122.

**Symptom.** After a restart of all gateways, the partition discarded the stored login, and canceled orders by the setting of the one before.

**Cause.** The gateway converted the stored time with the event loop's cached time, which preceded the warm-up. The login then seemed older than its predecessor.

**Fix.** It reads the clock.

**Test.** `HeldLoginFileTest.shouldNotAddTheStartUpTimeToTheAgeOfAStoredLogin`.

**Cost.** None.

# Bug 9: On starved CPUs, queuedUs misses part of the wait

Status: fixed.

**Found by.** A limit that was documented after a failing run; an independent tester reproduced it.

**Symptom.** Orders were sequenced 25 to 41 ms after they were sent, with a `queuedUs` under 3,500.

**Cause.** Instrumented runs on one contended CPU showed two causes. An idle replica slept for up to 100 ms at a time, so it took a probe's
wait for the CPU for sleep, and gateways took it for distance: path delays of 10 to 100 ms on loopback. The primary was also descheduled for
up to 22 ms while it sealed an entry, where it read the entry's age and the wall clock separately.

**Fix.** A primary with logins, and a replica that forwards, poll every millisecond as gateways do. An entry's timestamp derives from the
event loop's time and a clock offset whose measurement is repeated if it was interrupted. Bug 214's fix also lowers the estimate.

**Test.** `OrderAgeTest.shouldBoundTheUnnoticedPausesOfAPrimaryWhileMembersAreLoggedIn`,
`EntryClockTest.shouldNotDateAnEntryLaterBecauseOfAPauseSinceItsInputsWereAdmitted`.

**Cost.** An idle primary wakes 1,000 times a second while members are logged in. Three more clock reads per entry.

# Bug 99: a publisher that is cut off with the old primary keeps feeds over a second behind

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** A book arrived 1.0 to 1.1 s after its order was accepted.

**Cause.** Three timeouts added up: 245 ms until the primary stepped down, 400 ms in which it served as a backup, and the publisher's own
450 ms.

**Fix.** A replica sends its saved position, which confirms a publisher, only as a primary that hears a backup or as a backup that hears its
primary.

**Test.** `FeedScenarioTest`, for a primary and for a backup.

**Cost.** Books are marked stale in an election that takes over about 500 ms, instead of 850 ms.

# Bug 121: Stored positions lose that a day is unread

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** After a run without a gateway, the next one skipped the day's fills.

**Cause.** That streams without a position must start with the day was kept only in memory.

**Fix.** `getStreamPositions` says so with an entry of session 0.

**Test.** `StreamStartTest.shouldReplayTheDayAfterARunThatReachedNoGateway`, `shouldReplayAStreamThatAnEarlierRunNeverOpened`.

**Cost.** With `ReplayStart.LOGIN`, the list can have an entry that names no stream.

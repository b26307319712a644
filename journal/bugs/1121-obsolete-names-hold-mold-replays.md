# Bug 1121: requests with obsolete session names hold all MoldUDP64 replays

Status: fixed.

**Found by.** Independent model-run testing, by reading.

**Symptom.** While four readers repeated the name of a replaced session, no other got a message older than the channel's window.

**Cause.** Each such request started a replay, which kept its slot for 2 s after the publisher's rejection.

**Fix.** Only one replay at a time tries a name that neither the channel nor another replay has. A reader that changes to a known name replaces its own replay at once.

**Test.** `MoldChannelTest.shouldReplayWhileOtherReadersRequestObsoleteSessions`.

**Cost.** The first reader of an earlier day's session shares that slot with the obsolete names.

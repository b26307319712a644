# Bug 787: after a restart, MoldUDP64 fills gaps for only four readers every 2 s

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After a restart of the relay or of the only publisher, 24 readers took up to 10 s to get a few missed messages. Separately, a request below the start of a reader's replay was ignored for 2 s.

**Cause.** A first or repeated login skipped to the newest message and emptied the window, so each reader needed one of the four replays.

**Fix.** The channel logs in again by name and sequence number until a publisher says that the session is replaced or of another day. An empty window is first filled with the last 600,000 messages, which are not sent live. A request below a replay's start replaces that replay.

**Test.** `MoldChannelTest.shouldAnswerManyReadersAtOnceAfterARestart` and `shouldReplayMessagesThatTheWindowLacksInAnyOrder`.

**Cost.** A restarted channel reads up to 22 MB before its first packet. After an outage of all publishers, it sends the whole gap live.

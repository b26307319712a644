# Bug 956: `ItchClient` declares the day void after a cold start that lost nothing

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** All nodes restarted, one replica 15 s late. Two to four of four clients called `onReset` and read the day again.

**Cause.** Publishers that are not current answer `S`, and the client then logged in without a name in every other attempt. If such a login was waiting when the publisher became current, the client took the new name for a lost history. An `S` for the reader quota did the same.

**Fix.** That of [bug 781](781-itch-client-voids-an-ended-day.md): the client keeps its name until a publisher says that the session is replaced.

**Test.** `ItchClientResumeTest`.

**Cost.** None.

# Bug 423: one restore in 26 repeats the ITCH session name

Status: fixed.

**Symptom.** `wex cluster restore` ran 250 to 259 s after the day's first entry. The session was named `270109P000` as before, and a login with that name and the next sequence number was accepted,
so 3 void executions stayed in the reader's book. At an age of 25 s the name changed, and that login was rejected.

**Cause.** `OperatorFork.chooseRecoveryNumber` adds one for each 10 s of the day's age, and `SoupServer.formatSessionName` took that number modulo 26.
`wex cluster promote` uses the same number; that case was not run.

**Fix.** The name comes from the history that every restore starts, as for [bug 421](421-itch-session-spans-two-histories.md). That also covers a repeated date, whose first recovery number can be a multiple of 26.

**Test.** `ItchFeedTest.shouldStartANewSessionAfterARecoveryWithANumberFromTheClock`.

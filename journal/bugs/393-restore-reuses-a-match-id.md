# Bug 393: a restored cluster directory gives a lost fill's match ID to another trade

Status: fixed.

**Symptom.** A cluster directory was restored from a plain `tar`. The market reopened without a reported fill, no member was told, and the next trade got that fill's match ID.

**Cause.** All files were consistent, so the restore looked like a restart, and the counters continued from the backup.

**Fix.** Each cold election starts a [history](../histories.md), in which IDs move to a range from the clock. A member that resumes from a lost report gets a notice.
One that reads the day from its start has no position, and gets the surviving reports only.

**Test.** `ResumeAfterRestoreTest.shouldTellAMemberThatItsFillIsVoidAndNotReuseItsMatchId`, and the simulator's `RestoreScenario`.

**Cost.** After a cold start, IDs have 16 digits.

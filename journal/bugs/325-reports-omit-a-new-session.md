# Bug 325: `wex order reports --follow` omits a session that is added meanwhile

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** The command kept running for a drop copy, and printed none of the new session's fills.

**Cause.** It listed the member's sessions once.

**Fix.** It checks `credentials.csv` for a change after each read and every 100 ms, and reads a new session from its first report.
On a host whose copy of that file is late, the new session's first events are printed late too.

**Test.** `OrderIT.shouldPrintTheEventsOfAllSessionsOfADropCopyInOrder`.

**Cost.** None.

# Bug 98: while another partition has no feed, leaving a frozen relay takes up to 5.2 s

Status: fixed.

**Found by.** An independent tester of the feeds.

**Symptom.** Subscribers were current 2.3 to 5.2 s after the freeze, instead of 0.8 s.

**Cause.** Each probe of an unready relay raised the backoff, and made the silent relay the first to be tried.

**Fix.** A silence, a close or a request to move starts the backoff anew, and the silent relay is tried only after all others have failed.
The same case now takes 0.32 to 0.36 s.

**Test.** `PartialOutageTest.shouldLeaveAFrozenRelayAsFastAsWithoutTheOutage`.

**Cost.** None.

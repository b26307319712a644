# Bug 102: a too high ITCH sequence number is rejected after 2.5 s

Status: fixed.

**Found by.** An independent tester of the feeds.

**Symptom.** 13 of 20 logins were rejected later than the documented 2 s.

**Cause.** The deadline was polled every 500 ms.

**Fix.** It has a timer of its own, at 1.9 s.

**Test.** `ItchDayTest.shouldRejectATooHighSequenceNumberWithinTwoSeconds`.

**Cost.** None.

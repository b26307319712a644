# Bug 786: an ended ITCH session refuses its earlier name

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A reader disconnected before a restart renamed the session. Its login was accepted until `next-day`, and refused afterwards, so it could not get the rest of its day.

**Cause.** `itch-end` stored only the final name.

**Fix.** Format 2 of that file adds the earlier names with their highest sequence numbers. Format 1 is still read.

**Test.** `ItchDayTest.shouldResumeAnEndedSessionByItsEarlierName`.

**Cost.** A day that an earlier release has ended still has only its final name.

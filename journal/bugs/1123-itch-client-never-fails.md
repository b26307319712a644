# Bug 1123: `ItchClient` never fails while one publisher is down

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With a position of a day that no running publisher stored, `poll` retried without end instead of throwing.

**Cause.** It threw only after consecutive refusals from all publishers, and a failed connection restarted that count.

**Fix.** It also throws once every answer for 30 s has been that refusal. The delay lets a restarting publisher return, which may be the only one that has the day.

**Test.** `ItchClientFailoverTest.shouldFailForASessionOfAnotherDayWhileOnePublisherStaysDown`.

**Cost.** None.

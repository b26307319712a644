# Bug 1129: `ItchClient` keeps the trades of a day that a restore has lost

Status: fixed.

**Found by.** Independent model-run testing, by reading.

**Symptom.** After a restore of the previous day's backup, `poll` threw without `onReset`, although all that it had delivered was void. The reset came only once the same date began again.

**Cause.** Publishers gave the answer for a day that they do not store, which says nothing about the reader's messages.

**Fix.** A current publisher says that the day is lost if the name's date is within a month after its own recovered day, or between its previous day and its own. The client then calls `onReset` before it throws. It does not go on with the restored day, whose trades the application already has.

**Test.** `ItchDayTest.shouldCallALaterDayLostOnlyAfterARestore` and `ItchClientFailoverTest.shouldResetBeforeItFailsForALostDay`.

**Cost.** None. A reader that returns only after two further days is still told that the day is not stored.

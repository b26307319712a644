# Bug 1171: inquiries read a void day whose date was far ahead of the clock

Status: fixed.

**Found by.** A review of the fix of bug 1060.

**Symptom.** By reading: after a restore in place, `find-order --day` would print a void trade of a rehearsal's date.

**Cause.** A date over ten days after a restore may have a low recovery number, so its number alone does not show that it is void.

**Fix.** An ended day keeps its own `lost-history.csv`. If that lacks a restore which precedes the day, the replaced history has begun it.

**Test.** `LostHistoryTest.shouldRequireItsNumberOfALaterDayOfAnyDateThatEndedWithoutIt`. `RestoreIT` also passed once with a date 400 days ahead.

**Cost.** None.

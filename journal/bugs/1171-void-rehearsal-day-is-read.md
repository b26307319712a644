# Bug 1171: inquiries read a void day whose date was far ahead of the clock

Status: fixed.

**Found by.** A review of the fix of bug 1060.

**Symptom.** After a restore in place, `find-order --day` printed a void trade of a rehearsal's date.

**Cause.** A date over ten days after a restore may have a low recovery number, so its number alone does not show that it is void.

**Fix.** An ended day keeps its own `lost-history.csv`. If that lacks a restore which precedes the day, the replaced history has begun it. [Bug 1241](1241-void-days-that-numbers-miss.md) replaced that rule with one for each copy, which nodes use too.

**Test.** `SiteDataTest.shouldRecognizeALostDayFarAheadOfTheClock`.

**Cost.** None.

# Bug 1241: a past day's void copy passes as valid if its number does not show it

Status: fixed.

**Found by.** A review of the fix of [bug 1060](1060-host-answers-from-a-void-day.md).

**Symptom.** Nodes took a lost date over ten days ahead of the clock for valid, which [bug 1171](1171-void-rehearsal-day-is-read.md) had fixed only for inquiries. Both also took for valid a day that followed the restore of an older backup, once a backup of a still later day had been restored.

**Cause.** Only a lower recovery number made a copy void. The first has no required number, and the second has a higher one than the valid copy.

**Fix.** A copy is also void if its [fork time](../lost-days.md) precedes the fork of an earlier day, or is that of a fork which the newer configuration lacks.

**Test.** `SiteDataTest.shouldRecognizeALostDayFarAheadOfTheClock` and `shouldRecognizeTheSuccessorsDayAsVoidAfterTheRestoreOfANewerBackup`.

**Cost.** In the second case the inquiry fails, although the host may still have the valid copy as `NODE.2`.

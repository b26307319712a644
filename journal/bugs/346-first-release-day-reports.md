# Bug 346: `wex order reports` gives a false cause for a day of the first release

Status: fixed.

**Found by.** An independent tester of the fix of [bug 324](324-reports-of-an-earlier-day.md).

**Symptom.** The command refused such a day, and advised running it on other hosts, where it fails too.

**Cause.** It requires the end of the day in a journal, which the first release did not write.

**Fix.** The error and the manual name that case. No release has read such a day's reports. Accepting a journal that ends with a closed market was
rejected: that of a replica which was down before a reopening would silently lack reports.

**Test.** `MigrationIT.shouldOpenEverythingThatTheReleaseStoredAlthoughTheMigrationIsInterrupted`.

**Cost.** None.

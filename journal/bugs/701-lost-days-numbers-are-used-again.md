# Bug 701: after a restore, a lost day's numbers are used again

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A cluster was backed up after its close, traded on the next day, and was lost. After `restore` and `next-day`, match IDs, OrderIDs and ExecIDs named other trades than before, and the ITCH session had the same name.
A reader that resumed by number kept the lost fills, and skipped the new ones. The promotion of a standby that was a day behind did the same.

**Cause.** A fork renumbered only the day that it continued. `next-day` renumbered a date only if this history had ended it before, and nothing recorded that another history may have begun it.

**Fix.** A restore, and a promotion with a loss, add `lost-history.csv` to the configuration. `next-day` then [renumbers the dates](../lost-days.md) that the lost site can have begun, as it does a corrected date.
`close` counts a day's first recovery number too, so it does not take the lost day's `trades.csv` for its own.

**Test.** `RestoreIT.shouldUseNewNumbersOnEachDayThatTheLostClusterHadBegunAfterItsBackup`, `LostHistoryTest`.

**Cost.** For ten days, each day starts with a notice, and has an ITCH session name that readers cannot compute.

# Bug 1063: a restored copy of a running primary's disk reuses IDs

Status: fixed.

**Found by.** The simulator. It was a stated limit, and `RestoreScenario` skipped its check.

**Symptom.** A primary's disk was copied with entries that a failover then discarded. After the copy was restored, those entries had the exchange order IDs and match IDs of their replacements.

**Cause.** The successor continued from the same counters, and a restore moves them only after its last entry.

**Fix.** A primary that starts no history journals a `SkipIdsInput` before any order. [Histories](../histories.md#id-ranges) has the options.

**Test.** `ResumeAfterRestoreTest.shouldNotGiveADiscardedTradeThatIsRestoredTheMatchIdOfItsReplacement`. `RestoreScenario` now checks every ID.

**Cost.** One input for each failover or handover, after which IDs have at least 11 digits.

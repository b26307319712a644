# Bug 118: `trades.csv` keeps void trades after a recovery

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** The file had the void trades and lacked the valid ones, if their counts were equal.

**Cause.** An export counted as current if its trade count matched.

**Fix.** The sum of the partitions' recovery numbers must match too. `trades.recoveries` stores it if it is not 0.

**Test.** `RepeatedRecoveryIT.shouldExportTheTradesAgainAfterARecoveryHasReplacedThemWithAsManyOthers`.

**Cost.** None.

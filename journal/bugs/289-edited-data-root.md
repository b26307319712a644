# Bug 289: after an edit of `data_root`, `D/days/DAY` has no data

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** `wex journal verify` found no replica of the day that had ended. Nothing was deleted.

**Cause.** A running node took the new root at the next day, and looked for the ended day only there. It also kept locking the old
directory.

**Fix.** The node first moves that day aside in the old root and records that root. It then locks the new directory.

**Test.** `MaintenanceGuardsIT.shouldKeepTheEndedDayInTheOldDataRootAfterAnEdit`.

**Cost.** None.

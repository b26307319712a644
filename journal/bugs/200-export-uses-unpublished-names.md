# Bug 200: `close` exports names from an unpublished edit

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** `trades.csv` had trades without a member.

**Cause.** Commands read the editable files.

**Fix.** They read the published copy (bug 25).

**Test.** `MaintenanceGuardsIT.shouldIgnoreRefusedEditsAndLetThemBeUndone`.

**Cost.** None.

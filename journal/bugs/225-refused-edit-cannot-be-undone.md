# Bug 225: an edit that `cluster start` refused cannot be undone

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** `publish-config` refused the original file.

**Cause.** The nodes had started on the edit, and changes were validated against it.

**Fix.** They start on the published copy (bug 25).

**Test.** `MaintenanceGuardsIT.shouldIgnoreRefusedEditsAndLetThemBeUndone`.

**Cost.** None.

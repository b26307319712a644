# Bug 247: the upgrade adopts a refused edit for good

Status: fixed.

**Found by.** An independent tester of the fix of bug 25.

**Symptom.** `publish-config` refused the original file, and other commands demanded it.

**Cause.** The first published copy is made from the editable files, and changes were validated against it.

**Fix.** If the published files contradict the journals, `publish-config` validates the CSV files against the journals alone.

**Test.** `InterruptedCommandsIT.shouldUndoARefusedEditThatNodesWithoutAPublishedCopyStartedOn`.

**Cost.** None.

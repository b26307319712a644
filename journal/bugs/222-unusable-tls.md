# Bug 222: unusable TLS files stop every node at `next-day`

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** All nodes exited at once.

**Cause.** The files were first read when the new day opened its ports.

**Fix.** Each running node reads them when asked by `publish-config`, and by `next-day` before it ends the day.

**Test.** `MaintenanceGuardsIT.shouldRefuseAClusterFileThatWouldStopNodes`.

**Cost.** One node's unusable certificate stops `next-day` until it is replaced or the node is stopped.

# Bug 254: `publish-config` stops renamed gateways

Status: fixed.

**Found by.** An independent tester of the fix of bug 221.

**Symptom.** All gateways exited while the market was open, and the command exited with 0.

**Cause.** The check skipped nodes that the edited file no longer named.

**Fix.** An edit may remove a running node only if another running node of its group remains.

**Test.** `MaintenanceGuardsIT.shouldRefuseAClusterFileThatWouldStopNodes`.

**Cost.** None.

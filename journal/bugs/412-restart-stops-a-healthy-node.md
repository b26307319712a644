# Bug 412: `wex admin restart` stops a node that cannot start again

Status: fixed.

**Found by.** A tester who followed the operator's manual.

**Symptom.** With an expired certificate, the command stopped a healthy node, which then failed to start.

**Cause.** Only `publish-config` and `next-day` asked the nodes about their files, and only about the published ones. A restart also takes its host's edits.

**Fix.** Every selected node first loads the configuration as a start would, and checks its TLS files, new ports and archive. The check runs on its own thread, because an archive can stall.

**Test.** `MaintenanceGuardsIT.shouldRestartNoNodeIfOneCouldNotStartAgain`.

**Cost.** One more request to each node. The running version does the check, so it cannot speak for a new binary or its JVM options.

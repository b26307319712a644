# Bug 276: overlapping or interrupted restarts of one node fail

Status: fixed.

**Found by.** A review of the code.

**Symptom.** Of overlapping `restart` commands for a node of `wex cluster start`, one failed with "Connection refused". By reading, one
could stop the process that the other had started, both could start it, and a killed command left it down while its repeat refused to run.

**Cause.** Nothing recorded which command stops and starts a node that has no supervisor.

**Fix.** The command locks its nodes in `D/restarts`, and marks them there until it ends. A repeat first starts the marked nodes. A start
whose process loses the pid file to another command's waits for that process. A wait for readiness also ends if another command has drained
the node.

**Test.** `MaintenanceGuardsIT.shouldRestartOneNodeForOverlappingCommands`,
`OverlappingCommandsIT.shouldApplyEveryMaintenanceCommandAndKeepTheBook`.

**Cost.** A suspended `restart` delays another of the same nodes from the same directory by up to `--start-timeout`.

# Bug 221: an edited `host` stops all replicas

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** `publish-config` accepted it, and each replica exited as replaced.

**Cause.** Only the names of replicas were compared.

**Fix.** The command asks the nodes (`NodeCheck`). An edited host, generation or internal port passes only if the node already runs with it,
or is down and holds no journal.

**Test.** `MaintenanceGuardsIT.shouldRefuseAClusterFileThatWouldStopNodes`.

**Cost.** Raising the generation of a replica that is down needs `wex admin replace`.

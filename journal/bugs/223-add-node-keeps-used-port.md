# Bug 223: a failed `add-node` cannot be corrected

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** The node stayed in the cluster file without an audit record, and a repeat ignored `--base-port`.

**Cause.** A repeat compared no ports, and maintenance commands were audited only after success.

**Fix.** The command checks local ports first, and a repeat changes the ports of a node that is down. A maintenance command that fails after
changing something is audited as failed.

**Test.** `MaintenanceGuardsIT.shouldAuditAFailedAdditionOfANodeAndCorrectItsPorts`.

**Cost.** None.

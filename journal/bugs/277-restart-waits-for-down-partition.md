# Bug 277: `restart` of a gateway waits for a partition that is down

Status: fixed.

**Found by.** A review of the code.

**Symptom.** The command failed after the whole `--start-timeout`, also for a relay or publisher. By reading, `drain` refused every gateway.

**Cause.** Such a node is ready only while it has all of its partitions.

**Fix.** A node reports the partitions that it lacks. Maintenance takes it as serving if none of those has a primary, or for a relay a ready
publisher.

**Test.** `MaintenanceGuardsIT.shouldMaintainGatewaysAndRelaysWhileAPartitionIsDown`.

**Cost.** None.

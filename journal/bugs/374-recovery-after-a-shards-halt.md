# Bug 374: after a FIX shard has halted a restored partition, the recovery hides the lost reports

Status: fixed.

**Found by.** A run of the fix of bug 341 on real processes.

**Symptom.** `recover-partition` proposed the whole journal and listed no missing position. The News named a lost acceptance as surviving, and the member got four of five fills.

**Cause.** The halt named only a report number, which does not show where the journal has forked.

**Fix.** It also names the lost report's timestamp. The proposal ends at the first cold start after that time ([bug 361](361-recovery-voids-the-backup.md)), and the command offers the later entries separately.

**Test.** `PartitionRollbackTest.shouldHaltAPartitionThatHasReusedTheNumberOfALostReportWhileTheShardWasDown`.

**Cost.** The proposal depends on the wall clocks: an error that exceeds the time between the report and a cold start selects another cold start.

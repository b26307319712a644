# Bug 73: A quiet gateway stays with a lagging backup

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** Fills came 3 to 26 s late.

**Cause.** Lag was measured only by the gateway's own inputs.

**Fix.** Probe replies carry the applied position. A replica that is 200 ms behind another is the last choice.

**Test.** `ReportSourceTest.shouldLeaveALaggingBackupAlthoughNoMemberOfTheGatewaySends`.

**Cost.** Up to 20 probes a second on a link to a backup, instead of 5.

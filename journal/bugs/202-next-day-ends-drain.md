# Bug 202: `next-day` returns drained nodes to service

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** A drained replica became the primary.

**Cause.** The drain was state of the day's node.

**Fix.** It is state of the process, and each new node drains at once.

**Test.** `MaintenanceGuardsIT.shouldKeepNodesDrainedOnTheNextDay`.

**Cost.** None.

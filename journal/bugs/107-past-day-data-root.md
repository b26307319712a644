# Bug 107: a past day names the wrong data root

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** `wex journal verify` found no journal.

**Cause.** The process that wrote `days/DAY` did not know the node's `--data-root`.

**Fix.** A replica corrects the entry when it moves that day's data.

**Test.** `InterruptedCommandsIT.shouldRecordTheDataRootOfAReplicaThatWasDownAtTheNextDay`.

**Cost.** None.

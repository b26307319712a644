# Bug 253: `open` keeps healthy partitions closed while one is down

Status: fixed.

**Found by.** An independent tester of the first fix of bug 35.

**Symptom.** The healthy partitions opened only after the whole `--timeout`.

**Cause.** That fix compared all partitions before it opened any.

**Fix.** The command compares and opens the partitions that answer, and repeats that for the rest under the same command ID. It waits
for all of them first only if `symbols.csv` has unpublished edits.

**Test.** `InterruptedCommandsIT.shouldOpenHealthyPartitionsWhileItWaitsForAnother`. It first passed without the fix, after the command's timeout, and now requires
the opening before that.

**Cost.** A difference that only a late partition has leaves the others open. The error says so.

# Bug 35: `open` does not compare a slow partition

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** The partition opened on an outdated reference price.

**Cause.** The comparison waited 1 s, and the opening 30 s.

**Fix.** A partition opens only once it has been compared. `publish-config` waits likewise when its edit needs
all partitions.

**Test.** `InterruptedCommandsIT.shouldCompareASlowPartitionBeforeOpeningIt`.

**Cost.** None.

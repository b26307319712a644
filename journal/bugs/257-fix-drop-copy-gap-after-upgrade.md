# Bug 257: An upgrade keeps the gap of a drop copy that was added during the day

Status: fixed.

**Found by.** An independent tester of the FIX changes, before their release.

**Symptom.** A drop copy that an earlier release had added never got its member's earlier FIX fills.

**Cause.** The upgrade took every event of the FIX sessions for copied.

**Fix.** The replay records each stream's position at the drop copy's creation. After the upgrade, the drop copy reads such a stream from
its start, and skips what it has. The missed events therefore follow those that the earlier release has numbered.

**Test.** `ReleasedFormatTest.shouldCopyTheEventsThatPrecededADropCopyOfAnEarlierRelease`.

**Cost.** None.

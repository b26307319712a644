# Bug 391: stalled reads of other sessions withhold reports that are in memory

Status: fixed.

**Found by.** An independent tester of the fix of bug 380.

**Symptom.** The archive volume of all replicas stalled, and two sessions resumed from archived reports. A third session at that gateway had missed five recent fills. It got
neither those nor later answers until the stall ended. Nothing was lost, and up-to-date sessions were answered.

**Cause.** `ReportReplayer` looks only at the replay that lacks the fewest reports. While one read is in progress, a second replay that needs the disk stays first, and blocks all longer ones.

**Fix.** A replay that needs the disk waits in a second queue until the current read ends, so the others continue from memory.

**Test.** `StalledReplayTest.shouldReplayFromMemoryBehindTwoStalledReplays`.

**Cost.** None.

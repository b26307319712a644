# Bug 391: stalled reads of other sessions withhold reports that are in memory

Status: open.

**Found by.** An independent tester of the fix of bug 380.

**Symptom.** The archive volume of all replicas stalled, and two sessions resumed from archived reports. A third session at that gateway had missed five recent fills. It got
neither those nor later answers until the stall ended. Nothing was lost, and up-to-date sessions were answered.

**Cause.** `ReportReplayer` looks only at the replay that lacks the fewest reports. While one read is in progress, a second replay that needs the disk stays first, and blocks all longer ones.

**Attempts.** None. A replay that needs the disk could wait in a second queue until the current read ends.

**Test.** `StalledReplayTest.shouldReplayFromMemoryBehindTwoStalledReplays`, an expected failure. The case with one stalled replay passes.

**Cost.** None.

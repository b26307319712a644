# Bug 294: In a split, members never reach the other side's partition

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** For 20 s, a session and a drop copy got no fill from that partition, and cancel on disconnect fired there.

**Cause.** The first form of bug 3's queries crossed a split only for a waiting request.

**Fix.** A member now also crosses after 1.5 s at a gateway, so it alternates between the sides as it did with fbfc45e. It still leaves only
for a gateway that has said that it reaches the partition.

**Test.** `GatewayIsolationTest.shouldReportFillsFromBothSidesOfASplitWithinTheGracePeriod`.

**Cost.** A login about every 2 s during such a split.

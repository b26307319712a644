# Bug 356: the directory ID does not reveal every copy of the cluster

Status: open.

**Found by.** A review of the fixes of bugs 272 and 333.

**Symptom.** A publisher starts on a block-level clone from a copy of the cluster that had the same host name and path. Its checkpoint halts the intact partition, as in bug 119. Likewise, a cold election
adopts a copy's journal, as in bug 333, if that is such a clone or only an earlier release has written it.

**Cause.** The clone has the directory ID of the original. Files of an earlier release have none.

**Attempts.** None was built. A clone of the whole machine has the same files, names and inodes as the publisher's own disk after a restore of all three replicas, which must halt the set (bug 272). So no rule at that publisher is right for both.
Treating a missing ID as a copy's would keep a set with one old disk and one lagging replica from resuming at its upgrade; that is left to try.

**Test.** `ForeignCheckpointTest.shouldNotClaimTheEntriesOfABlockLevelCloneWithTheSameHostNameAndPath` and `ForeignDataTest.shouldNotElectACopyWhoseEpochFileIsOfAnEarlierRelease`, both expected failures.

**Cost.** None.

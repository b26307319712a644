# Bug 356: the directory ID does not reveal every copy of the cluster

Status: open for a publisher's block-level clone, and for a clone of a replica's whole machine. Fixed for a replica's data directory.

**Found by.** A review of the fixes of bugs 272 and 333.

**Symptom.** A publisher starts on a block-level clone from a copy of the cluster that had the same host name and path. Its checkpoint halts the intact partition, as in bug 119. Likewise, a cold election
adopted a copy's journal, as in bug 333, if that was such a clone or only an earlier release had written it. It also did if one peer had another epoch of the same number and the other lagged.

**Cause.** The clone has the directory ID of the original. Files of an earlier release have none. The election compared only the numbers of epochs.

**Fix.** An `epoch` file without an ID counts as a copy's. So does one that has synced a later epoch to `D/started` than this host's record has. A status has the checksum of the journal's last epoch, and a peer with another history does not
count as having the candidate's epoch.

**What remains.** A replica's machine that is cloned and runs in a copy has the same files as one that ran in the original, beside one peer that lags and one that is restored from an image. That is one fault, so the set must resume.

A publisher cannot use `D/started`. In one run, its volume is cloned at time T, runs in a copy, and returns. In another, it runs in the original, and then its `D` and the replicas' machines are restored to T.
All files are the same, and the second run has lost fills, so it must halt (bug 272). The halt loses nothing in the first.

**Test.** In `ForeignDataTest`: `shouldNotElectACopyWhoseEpochFileIsOfAnEarlierRelease`, `shouldNotElectABlockLevelCloneThatHasKeptTheDirectoryId` and `shouldNotElectACopyWithTheEpochNumberOfOnePeerWhileTheOtherLags`.
Its `shouldNotElectACloneOfAWholeMachine` and `ForeignCheckpointTest.shouldNotClaimTheEntriesOfABlockLevelCloneWithTheSameHostNameAndPath` are expected failures.

**Cost.** Four bytes in each heartbeat. At its upgrade, a set waits if one disk is old and a second lags by an epoch; copying the third directory to a peer resumes it.

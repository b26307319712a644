# Bug 72: One replica's disk holds back a replay

Status: fixed.

**Found by.** Independent testers of the promises and of storage.

**Symptom.** A member heard nothing for as long as one disk stalled, or for good with an unreadable archive.

**Cause.** A gateway changed its source only if acknowledgements lagged.

**Fix.** A session whose replay has not advanced for 200 ms, or 2 s while others do, is subscribed at all replicas until it ends. Adding
sources, unlike switching, also finishes when every disk is slow. A member that is not reading does not count.

**Test.** `ReportSourceTest.shouldReplayFromAnotherReplicaWhenReadsStallOrFail`.

**Cost.** That session's reports arrive up to three times meanwhile.

# Bug 72: One replica's disk holds back a replay

Status: fixed.

**Found by.** Independent testers of the promises and of storage.

**Symptom.** A member heard nothing for as long as one disk stalled, or for good with an unreadable archive.

**Cause.** A gateway changed its source only if acknowledgements lagged.

**Fix.** A session whose replay has not advanced for 200 ms, or 2 s while others do, is subscribed at all replicas until it ends. Adding
sources, unlike switching, also finishes when every disk is slow. A member that is not reading does not count.

**Test.** `ReportSourceTest.shouldReplayFromAnotherReplicaWhenReadsStallOrFail`.

**Cost.** That session's reports arrive up to three times meanwhile.

Since the fix of [bug 334](334-archive-root-unmounted-at-first-use.md), the reproduction with an archive waits in vain for the local segment to disappear: its plain `archive_root` is unconfirmed, so a copy stays.
With `wex-archive-unconfirmed` deleted after the start, and nothing else changed, all nine of its replays continued.

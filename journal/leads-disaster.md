# Suspicions about restores, standby sites and storage

Those that proved true are bugs 1240 and up.

| Suspicion | Evidence |
|---|---|
| A switch back halts if the lost day had a higher recovery number | The fork's number exceeds those in the start records of both sites: `PromotionLossTest.shouldSwitchBackToASiteWhoseLostDayHadARecoveryOrAnotherDate` |
| The client library's token does not fence a real site, or fences a restored cluster | `StandbyIT.shouldFenceAnOldSiteThatOnlyMembersReachOnceOneHasBeenAtItsSuccessor`, `SiteTokensTest` |
| A failed `stat` lets a spare file replace a segment | Was [bug 235](bugs/235-stat-error-overwrites-segment.md) |
| A missing segment counts as synced | `ReplacedFileTest.shouldNotReportAMissingSegmentAsSynced` |
| The preallocator of an ended day writes into the next | `WorkerFenceTest.shouldKeepAStalledWorkerOutOfTheNextDaysFiles` |
| A repair or a journal's comparison accepts another history's records | `StaleEntryTest.shouldRepairEntriesOfAnotherHistoryWithTheSameEpoch`, `ForeignDataTest.shouldNotFollowACopyThatHasTheSameEpochWithOtherEntries` |
| A backup waits for ever for a primary's unreadable archive | Was [bug 212](bugs/212-catch-up-waits-for-one-archive.md) |
| A primary whose start record stalls never serves | Was [bug 213](bugs/213-start-record-stalls.md) |
| Open blocks exhaust the heap | Was [bug 228](bugs/228-sessions-exhaust-the-heap.md) |
| A stray file counts as a snapshot | Was [bug 218](bugs/218-stray-snapshot-names.md) |
| Segments move under a bare mount point | Was bugs [229](bugs/229-archive-directory-not-mounted.md) and [334](bugs/334-archive-root-unmounted-at-first-use.md) |
| `add-node` loses a concurrent change, or a node acts on a change that is then undone | It edits the ballot's latest files, and nodes get only chosen ones: `ConfigDistributionTest.shouldRepeatAChangeThatAnotherHasOvertakenWithoutApplyingItsFirstDraft` |
| A standby that lags behind the active site's archive cannot be promoted, or does not archive | A standby missed 81 MB of journal, whose first segment was archived, and was promoted by force as it started. Nothing was lost, the book was equal, it archived that segment, and both sites verified after a switch back. The set-up showed [bug 1245](bugs/1245-standby-cannot-initialize-its-archive.md) |
| A replica's memory grows with each day, as once from 531 to 790 MB in 13 | Anonymous resident memory went from 332 to 340 MB in 40 empty days, and from 372 to 386 MB in 11 days with 3 s of load each. Both had levelled off, as had threads, descriptors and mappings. Warm-up was off |

# Suspicions about storage, capacities, inquiries and upgrades

Those that proved true are bugs 1180 and up.

| Suspicion | Evidence |
|---|---|
| A lost write brings back an old page of the output log, without any fork | Output derives only from saved entries and is never rewritten with other bytes, so an old page is a prefix of the new one. The simulator's `LOST_WRITE` and `OVERLAID_COPY` cover it. With a fork it was [bug 1180](bugs/1180-output-of-another-history-is-served.md) |
| Readers' repairs starve the backfill and the compression | [No longer](full-copies.md#repairs-for-readers): `FullCopyTest.shouldKeepCompressingButNotBeReadyWhileNoPeerCanRepairReportedDamage` |
| An emptied replica announces the history, and so makes a peer ready | Since bug 820, readiness uses no peer's announcement, and `ReplicaProtocol.hasHistory` is false while a replica recovers |
| Publishers exceed their memory with a full book | That was bug 941. [At the limit](capacities.md) one peaked at 4.4 GB of the documented 5.1 |
| The interim matcher never serves with millions of orders | It cannot be faster there: loading 5 million orders took 19 s, and replaying that whole day 18 s. It serves when the day is long against the book (`InterimBooksScenarioTest`) |
| Attributes take more disk than the runbook says | True of the runbook, which now counts them |
| `wex check` accuses histories of the first two releases, as it did the third's | The fix of bug 810 applies to every format before 5. `MigrationIT` checks each release's histories against its upgraded directory. Their generators were not run against a new cluster |
| A ClOrdID that starts with a tab keeps its formula in an export | Bug 812 |

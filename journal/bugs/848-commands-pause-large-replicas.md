# Bug 848: Operators' commands make a large partition elect a primary

Status: open.

**Found by.** Independent model-run testing.

**Symptom.** In an idle partition, `status` caused elections with 65,535 symbols, and `set-limits` with 60,000 accounts. Nothing is lost. The first is fixed, and the second remains.

**Cause.** Garbage collections. The status was a text of 19 MB, which the admin channel copied several times. A change of the configuration arrives twice as one text with every account, is parsed twice, and created
several lasting objects per account and symbol.

**Fix so far.** Replies go out [in pages](862-status-exceeds-a-message.md): in two runs of eight `status` commands, there was no election and no full collection. A reload shares its unchanged rows with the previous one
(`RowInterner`), and neither the check for duplicate rows nor the sessions' rules need an object per row.

| Three `set-limits` with 60,000 accounts, one run each | Load average on 32 CPUs | Elections | Collections over 45 ms | Longest |
|---|---|---|---|---|
| Pages only | About 60 | 2 | 23 | 356 ms |
| Also shared rows, and `-XX:MinHeapFreeRatio=75` | About 180 | 4 | 10 | 1,103 ms |

The host's load makes these runs incomparable, and another of the second kind ended with a timeout of the command. The JVM option was dropped, since it showed no gain and raises the memory of a large heap.

**Second attempt.** A file whose text has not changed is no longer parsed, its text is shared, and [requests are paged](1191-long-admin-requests.md) too. One run each, on a crowded host:

| One `set-limits`, on a replica | Young collections | Full ones |
|---|---|---|
| Before, with 65,535 accounts and symbols | 7 | 1 |
| After, with 60,000 accounts: the day's first | 1 or 2, of up to 277 ms | 1 on two of the replicas |
| After: the next | 2, of 5 to 49 ms | 0 |

The original case still had 3 elections in three commands, and 8 collections over 45 ms.

**What remains.** The matcher's sessions are about 55 MB of small objects. The first collection after the start of a day copies them, whatever causes it, and then has to grow the heap by a full collection. Each change also still sends every file three times,
and moves 15 to 20 MB of transient copies to the old generation, so a full collection recurs every few changes.

**Possible fix.** Keep sessions in native memory, and send only the files that have changed.

**Test.** `RowInternerTest`, `ReferenceDataTest.shouldReloadUnchangedAccountsWithoutFillingTheYoungGeneration`. `ReferenceDataTest.shouldKeepTheSessionsOfTheMostAccountsOutOfTheHeap` is an expected failure.

**Cost.** Parsing 60,000 accounts takes 620 to 660 ms of CPU time instead of 460 to 510 ms, without the optimizing compiler.

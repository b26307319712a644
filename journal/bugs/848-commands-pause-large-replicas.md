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

**Possible fix.** Send only the files that have changed, and parse only those. A full collection would still visit every account, so replicas should also keep them in flat arrays.

**Test.** `RowInternerTest`. `ReferenceDataTest.shouldReloadUnchangedAccountsWithoutFillingTheYoungGeneration` is an expected failure.

**Cost.** Reading 60,000 accounts takes 620 to 660 ms of CPU time instead of 460 to 510 ms, without the optimizing compiler.

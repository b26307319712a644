# Bug 409: after a cold start, the console shows a halted market as open

Status: fixed.

**Symptom.** For up to 2.4 s after a partition's cold start, a halted market or symbol showed as open.

**Cause.** A replica reported the status of its matcher at once. A new primary applies its journal only when a backup has joined, so that was the status of its snapshot.

**Fix.** A replica reports no status or halts until it has applied the journal that it started with. The console then shows them as unknown.

**Test.** `ReplicaNodeTest.shouldReportNoMarketStatusBeforeItHasAppliedItsJournal`.

**Cost.** None.

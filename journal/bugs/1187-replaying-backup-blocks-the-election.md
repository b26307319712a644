# Bug 1187: a backup that still replays its journal can keep a partition without a primary

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A backup restarted in a surge. The primary then failed while only that backup had the last entries. The partition had no primary for 24 to 39 s.

**Cause.** A replica with an apply backlog was never a candidate, and it votes for no shorter journal. [Deferred output](../deferred-writes.md) delays snapshots, so that backlog can be a whole peak.

**Fix.** Once such a replica has refused a shorter journal, it is a candidate. As the primary it streams its entries to the other replica, and hands over as soon as that is current. Both steps are the ordinary election and handover, so no message and no rule of safety has changed.

Fetching the entries from a voter was rejected: it would be a second way for entries to enter a journal, without an epoch that fences it.

**Test.** `RestartAvailabilityTest.shouldElectTheCurrentReplicaAtOnceIfOnlyOneThatStillReplaysHasTheLastEntry`.

**Cost.** Two elections instead of one. The replay itself is as long as before: it is bounded only by the budget of deferred output, and the partition waits for it if both survivors replay.

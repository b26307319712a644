# Bug 1030: A long peak refuses orders

Status: fixed.

**Found by.** A benchmark.

**Symptom.** A peak of over 30 s at 1.5 million messages/s refused 0.75 to 5% of the orders, in periods about 35 s apart.

**Cause.** Output logs, ITCH files and snapshots shared the journal's disk, and more than doubled its traffic. The disk's host throttled that, and syncs became late.

**Fix.** A surge [keeps the derived logs in memory](../deferred-writes.md), for up to 180 s on a machine with 128 GiB, and the output log is [shorter](../report-encoding.md). A peak of 120 s on a quiet host refused 0.01 to 0.04%.

**Test.** `SurgeDeferralTest`, `OutputLogTest.shouldKeepTheDeferredLengthUnwrittenInASurgeAndDrainItGraduallyAfterwards` and `ItchLogTest.shouldServeASurgeFromMemoryAndWriteItGraduallyAfterwards`.

**Cost.** Up to 4 GiB of spare memory in each replica and publisher, and a longer replay after a crash in a long peak.

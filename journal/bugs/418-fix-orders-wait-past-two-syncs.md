# Bug 418: FIX orders miss a deadline that covers two syncs

Status: fixed.

**Symptom.** `docs/configuration.md` says that the allowance must cover two syncs and the shard's round trips. These are the accepted orders of 800, in simulation, with syncs of exactly 8 ms and links of 0.1 ms:

| Allowance, ms | 8 | 12 | 16 | 17 | 18 | 19 | 20 to 25 |
|---|---|---|---|---|---|---|---|
| Accepted | 129 | 772 | 785 | 791 | 795 | 797 | 800 |

**Cause.** A batch that crosses a segment boundary synced the two files in sequence, and then the directory. All replicas cross with the same entry, so no quorum hides it.
With one large segment, the test passed. Jitter was a wrong guess: the simulated syncs have none.

**Fix.** A second thread syncs the earlier file at the same time, and the preallocator syncs the directory when it installs a segment.

**Test.** `SyncedOverloadTest.shouldAcceptAStreamOfOrdersWithAnAllowanceOfTwoSyncs`.

# Bug 418: FIX orders miss a deadline that covers two syncs

Status: open.

**Symptom.** `docs/configuration.md` says that the allowance must cover two syncs and the shard's round trips. These are the accepted orders of 800, in simulation, with syncs of exactly 8 ms and links of 0.1 ms:

| Allowance, ms | 8 | 12 | 16 | 17 | 18 | 19 | 20 to 25 |
|---|---|---|---|---|---|---|---|
| Accepted | 129 | 772 | 785 | 791 | 795 | 797 | 800 |

**Cause.** Not traced. All pass from a deadline of 25 ms, which fits a third sync for a few orders. Jitter was a wrong guess: the simulated syncs have none.

**Test.** `SyncedOverloadTest.shouldAcceptAStreamOfOrdersWithAnAllowanceOfTwoSyncs` is an expected failure.

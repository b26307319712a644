# Bug 79: A drop copy gets a symbol's events out of order

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** 126 inversions in 2,427 reports of a FIX drop copy, and a few on the native one.

**Cause.** Each FIX session had its own link. The order gateway also replays each session by itself, after a login, a change of source or
skipped reports.

**Fix.** The order gateway merges a drop copy's streams of each partition, and FIX drop copies read only through it. Timestamps bound what a
replay can still bring, and symbol sequences order the held events. A replica announces gaps in its live reports, so those need no wait. A
replay across a large backward step of the primary's clock is ordered only within the held reports.

**Test.** `DropCopyOrderTest` and `DropCopyTest.shouldKeepTheOrderOfASymbolAcrossFixAndNativeSessions`.

**Cost.** A drop copy of several sessions allocates per report, holds up to about 32,000, and may request a batch again.

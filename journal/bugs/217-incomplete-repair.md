# Bug 217: a repair is partial, unsynced, or trusted after a failed sync

Status: fixed.

**Found by.** An independent tester of the core. A review of the repair suspected all three defects, and tests confirmed them.

**Symptom.** A replica was ready while a repaired segment had gaps, or would have had some after a power loss. Only a later compression
completed and synced it.

**Cause.** A reader's repair fetched one batch and did not sync it, and the file that it created satisfied the search for missing segments.
After a failed sync, the repair verified the page cache and synced again, which writes nothing on Linux.

**Fix.** Each repair of verified records makes the replica verify and sync that log again before it is ready. After a failed sync,
verification rewrites the raw records.

**Test.** `RepairDurabilityTest`.

**Cost.** One damaged record makes a running replica read that whole log. It trades meanwhile, but is not ready and compresses no new
segment.

# Bug 319: a replica counts entries whose error a repair has consumed

Status: fixed.

**Found by.** A review of the fix of bug 280.

**Symptom.** As in bug 280, an entry that is only in the page cache counts as a copy. It was shown with an injected error, not on a failing disk.

**Cause.** That fix left two ways. A repair's write waits for the write-back of each 256 KiB, which gets the segment's error as a sync does, and was not
recorded. And a failed sync was recorded only after the call, so the journal's thread could reopen and sync the segment in between.

**Fix.** `BackgroundSyncs` tracks each write and sync of a segment by a background thread, and records failed write-backs too. After a sync through a newly opened descriptor, the appending
thread waits for those that are in progress on its segments. A descriptor that was already open gets the error itself, from Linux 4.13 on.

**Test.** `BackgroundSyncErrorTest`.

**Cost.** Once per segment, a sync can wait for a background call on the same file.

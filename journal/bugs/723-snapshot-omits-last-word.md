# Bug 723: a FIX snapshot can omit the state's last 8 bytes

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After a restart, a fill lacked its Account. If only one node had restarted, it exited because the state hashes differed.

**Cause.** The loop over an arena's chunks skipped the word that is reserved for the null address in every chunk, and not only in the first. So it took a last chunk with one word in use for empty.

**Fix.** `Arena.hasAllocations` excludes only the arena's first word.

**Test.** `ArenaTest` takes a snapshot at each word around the ends of three chunks, and at random points.

**Cost.** None.

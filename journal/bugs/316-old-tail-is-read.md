# Bug 316: a replica applies an unsaved entry that its repair has yet to overwrite

Status: fixed.

**Found by.** The simulator, in seed 37555.

**Symptom.** A deposed primary restarted with a damaged journal, and applied its old unsaved entries instead of its successor's.

**Cause.** The journal ended at the damage, and the later bytes stayed in the file. Once the damaged entry was rewritten, a lagging reader's batch ran on past the
written position into those bytes, whose checksums were valid, while the right entries were only in memory.

**Fix.** A cursor reads a file only up to the written position. That also covers the streams to backups and publishers.

**Test.** `DamagedFileTest.shouldNotApplyAnOldTailThatItsSuccessorsEntriesHaveYetToOverwrite`.

**Cost.** None.

# Bug 264: three unreadable journals are taken as empty

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** At a cold start during a read error of a shared archive, a replica exited, so the set did not resume when the error ended.

**Cause.** The election tested only that the best journal ends at position 0.

**Fix.** It waits instead if a read error has shortened any of the three.

**Test.** `ArchiveFaultTest.shouldNotTakeThreeUnreadableJournalsAsEmpty`.

**Cost.** None.

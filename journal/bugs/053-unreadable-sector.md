# Bug 53: one unreadable sector stops a replica at every start

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** A read error in a snapshot or in the journal was fatal, although garbage at the same offset was repaired.

**Cause.** Only a wrong checksum counted as damage.

**Fix.** A read error is damage in every file that has a checksum. A raw segment is read page by page up to the error. Linux cannot write a
part of an unreadable page, so a repair first overwrites the whole page. A journal that a read error has shortened prevents a
cold election (bug 265). Nothing is truncated, because the error may be transient.

The simulator (seeds 21325, 21843 and 23285) then found that a set waited for good if a transient error had hidden its best journal. Such a
replica now repeats the read every second while there is no primary, and starts again in the same process once it succeeds.

**Test.** `DamagedFileTest.shouldRepairAnUnreadablePageAtTheNextStart` and `shouldElectNoPrimaryWhileReadErrorsHideBothCopiesOfASavedEntry`.

**Cost.** None.

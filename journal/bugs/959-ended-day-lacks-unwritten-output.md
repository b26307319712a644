# Bug 959: an ended day lacks the output that was still unwritten

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With slow disks, `next-day` directly after a large close left all three output logs 14 MB short. `find-order --day` failed for good.

**Cause.** A start derives the output after its snapshot again, so nothing waits for those writes. An ended day has no further start, and its readers assumed that the files were complete.

**Fix.** Those readers replay the same entries anyway. `DerivedOutput` now keeps the records that the files lack in a temporary directory, and reads them from there.

**Rejected.** Flushing at the end of the day. A slow disk would hold up the next day for minutes, and a power cut before the rollover would still lose the records, as it would for days that have ended already.

**Test.** `NextDayTest.shouldDeriveTheOutputThatWasUnwrittenAtTheEndOfTheDay`.

**Cost.** Loading an ended day also reads its output after the snapshot once, and needs temporary space for what is missing.

# Bug 263: a mounted archive with an earlier day's segments stops a start

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** A replica refused its archive as foreign if the volume had been unmounted at `next-day`, or the data disk was lost on a later day.

**Cause.** Only a marker in the data directory said that the volume was inherited, and in both cases it was missing.

**Fix.** A start and the periodic check also write the marker if the volume's segments are of an earlier day. Until then, the archiver moves
nothing into an archive with another identity.

**Test.** `ArchiveFaultTest.shouldLeaveAnEarlierDaysVolumeUnchangedAndMarkItAsInherited`.

**Cost.** Two more small reads for each archived segment, and every five seconds for an archive that is a mount point.

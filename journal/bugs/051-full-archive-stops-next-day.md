# Bug 51: a full archive stops every replica at the next day

Status: fixed.

**Found by.** Independent testers of the core and of the operator's tools.

**Symptom.** All replicas exited at `next-day`, and at each restart.

**Cause.** Creating the day's archive was part of the start, and its failure was fatal.

**Fix.** A background task creates it, raises the alert and tries again every five seconds. The same task claims an archive that an operator
has linked, so a later start needs no write there.

**Test.** `ArchiveVolumeIT.shouldBeginADayAndArchiveOnlyOnceTheVolumeIsMountedAndWritable`.

**Cost.** None. A copied or restored directory that needs segments of another's archive still needs a writable one to start.

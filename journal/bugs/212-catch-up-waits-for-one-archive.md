# Bug 212: a backup never recovers while the primary's archive is unreadable

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** The backup stayed recovering, although the other backup had every entry.

**Cause.** A read error in a compressed segment was retried without a repair, and a stalled read was awaited without a limit.

**Fix.** A read error starts a repair. A primary that has sent a waiting backup nothing for 3 s hands over, at most once a minute.
The simulator (seed 10243) then showed that such an error made a restarted primary rebuild, as for a damaged unsaved entry. It now waits.

**Test.** `ArchiveFaultTest.shouldRebuildABackupWhileOnlyThePrimaryCannotReadItsArchive`.

**Cost.** None.

# Bug 52: `next-day` and `recover-partition` empty an archive that is a mount point

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** The archive was copied back to the data disk and deleted from its volume. With a bind mount the replica exited.

**Cause.** The move treated a mount point as any subdirectory, and compared devices to find one, which misses a bind mount.

**Fix.** Mount points are read from the kernel's mount table, and are left as they are. The kept directory gets a link to one. The new data
uses a subdirectory of the volume, through the link `current-archive`. Renaming the old files on the volume was the alternative, but then a
full or stalled volume would stop the move.

**Test.** `ArchiveVolumeIT.shouldLeaveAMountedArchiveUnchangedAndGiveTheNextDayASubdirectory`, which is skipped without mount namespaces.

**Cost.** None.

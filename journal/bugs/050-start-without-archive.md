# Bug 50: one start without the archive stops a partition for good

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** After the archive was mounted again, the journals seemed empty, and `recover-partition` proposed to discard the day.

**Cause.** A broken link was refused only with `archive_root`. Otherwise the replica created an empty raw segment, which hid the archived
one.

**Fix.** A replica and `recover-partition` refuse an archive that is not mounted, before they write a segment. A raw segment no longer hides
a compressed one; see bug 210.

**Test.** `ArchiveVolumeIT.shouldNotStartAReplicaWhoseLinkedArchiveIsNotMounted`.

**Cost.** A replica with an archive does not start until that is mounted, or the link is removed.

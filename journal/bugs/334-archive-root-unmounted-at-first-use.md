# Bug 334: Segments move under an `archive_root` that is not mounted at its first use

Status: fixed.

**Found by.** A review of the fix of bug 116.

**Symptom.** No alert fired until the volume was mounted. The mount then hid the segments, and the replica did not restart. Nothing was deleted.

**Cause.** A host marked the root at its first use, and cannot tell a bare mount point from the intended directory.

**Fix.** Only the operator marks a root, with `wex admin init-archive`. Until then segments stay in the data directory, and an alert fires. A root that holds a replica's
own archive is evidently mounted, so it is marked; that adopts the roots of the releases without markers.

| Rejected | Why |
|---|---|
| Local copies of the segments until the operator confirms the root, as in d7052dd | It needed three more marker files, and did not cover past days or a day that outgrew its share of the disk |
| Marking a root that is a mount point | A container's bind mount of a bare directory is one too |

**Test.** The cases of `ArchiveLinkTest` on bare and adopted roots, and `ArchiveVolumeIT`.

**Cost.** One more step for each new volume.

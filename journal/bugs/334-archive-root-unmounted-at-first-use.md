# Bug 334: segments move under an `archive_root` that is not mounted at its first use

Status: open for past days, and for a day that outgrows its share of the data disk. Fixed otherwise.

**Found by.** A review of the fix of bug 116.

**Symptom.** No alert fired until the volume was mounted. The mount then hid the segments, and the replica did not restart. If that happened on all three hosts, old reports could not be replayed until
the operator moved the hidden files onto the volume. Nothing is deleted.

**Cause.** A host marks the root at its first use, and cannot tell that it is a bare mount point.

**Fix.** A root that is then no mount point and has no marker counts as unconfirmed, until the operator deletes `wex-archive-unconfirmed`. A replica archives into it as before, but renames each local segment
to `NAME.copy` instead of deleting it. It reads the copies while the archive is gone. At a start it turns them into local segments and drops the link, if neither log then has a gap.
On real processes with a bind mount over all three archives, a session's replay was complete, all replicas restarted, and the segments moved onto the volume.

**What remains.** The copies are deleted at the end of the day, and when their raw length exceeds a quarter of the free space. A later mount hides those segments as before.
No rule avoids that. In one run `archive_root` is a plain directory, which the released manual allows. In another, a volume is mounted there after more has been archived than the data disk holds. Until
then every file and the mount table are the same. The first run must delete the local segments, and the second must not.

| Alternative | Why it was rejected |
|---|---|
| Requiring the operator's marker | The released set-up would archive nothing, and fill the data disk |
| Hard links instead of copies | They need the root on the data disk's file system, and keep space in use after the operator has moved a day away |
| Reading through a descriptor of the hidden directory | It does not outlast a restart, which is when volumes are usually mounted |

**Test.** `UnconfirmedArchiveTest` and `ArchiveLinkTest.shouldStartAfterTheVolumeIsMountedOverARootThatWasBareAtItsFirstUse`.
`UnconfirmedArchiveTest.shouldReadAHiddenArchiveWhoseCopiesDidNotFit` is an expected failure.

**Cost.** Until such a root is confirmed, each log's copies take up to a quarter as much as is free on the data disk.

# Bug 334: segments move under an `archive_root` that is not mounted at its first use

Status: open.

**Found by.** A review of the fix of bug 116.

**Symptom.** No alert fires until the volume is mounted. The mount then hides the segments, and the replica does not restart. If that happens on all three hosts, old reports cannot be replayed until
the operator moves the hidden files onto the volume. Nothing is deleted.

**Cause.** A host marks the root at its first use, and cannot tell that it is a bare mount point.

**Attempts.** None was built. At the first use, two runs look the same. In one, `archive_root` is a plain directory, which the released manual allows. In the other, a volume is mounted there tomorrow. Until
then every file and the mount table are the same. Archiving is wrong in the second run. Waiting for a marker from the operator, or keeping the local copies, fills the data disk in the first. `/etc/fstab` would show
only some future mounts. Two partial fixes are left to try: keeping a hard link in the data directory if the root is on the same file system, and copying the hidden segments through a descriptor
that a running replica holds.

**Test.** `ArchiveLinkTest.shouldStartAfterTheVolumeIsMountedOverARootThatWasBareAtItsFirstUse`, an expected failure.

**Cost.** None.

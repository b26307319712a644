# Bug 211: a replica cannot start with a read-only archive

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** Each start failed at a rename in the archive, or at a damaged byte of `owner.txt`.

**Cause.** A start discards the output log after its snapshot, which renamed archived segments. The owner was decoded strictly.

**Fix.** If the rename fails, a file in the data directory hides the segment until it is archived again. A segment that cannot be
decompressed stays, and is repaired from the peers. A damaged owner counts as another owner.

**Test.** `ArchiveFaultTest.shouldStartWhileTheArchiveIsReadOnly` and `shouldStartAndFetchTheDayWhileTheArchiveIsUnreadable`;
`ArchiveLinkTest.shouldReplaceAnArchiveWhoseOwnerFileIsNoText`. A FIX shard that derives all its messages again, as at an upgrade, is in
`FailoverTest.shouldRebuildTheMessagesWithoutSnapshotsWhileTheArchiveIsReadOnly`.

**Cost.** A replica that meets an unreadable archive copies those segments to its data disk, as it does when they are missing.

# Bug 1: a directory with only a snapshot is taken for first-release data

Status: fixed.

**Found by.** The simulator, with seed 70304 of the second release.

**Symptom.** Files were deleted under a replica and its disk filled. Its next start refused the directory as that of day counter 20828.

**Cause.** A snapshot that was finished after the deletion was the only file with an identity. `DataDirectory.findIdentity` ignored that
identity, but used the trading day in the same snapshot to derive one, as for data of the first release.

**Fix.** `findIdentity` reads the headers of snapshots before it derives anything. `recover-partition` uses the same method.

**Test.** `DamagedFileTest.shouldTakeTheIdentityFromASnapshotWhenAllOtherFilesWithOneAreDeleted`. The seed passes on the second
release with only this change. Later changes have shifted its random stream.

**Cost.** None.

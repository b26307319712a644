# Bug 396: a value file that grows can read as zeros after a power loss

Status: fixed.

**Found by.** Reading the code.

**Cause.** The checksum covers the whole file. A file system can persist the new bytes without the new length, which loses the old values too. Also, nothing synced the parent of a new data directory.

**Fix.** Each write fills one sector. A shorter file of an earlier release is padded once, through a rename. `FileSystemDisk` syncs the parent of each directory that it creates.

**Test.** `ValueFileTest`, `FileSystemDiskTest.shouldSyncTheParentOfEachDirectoryThatItCreates`.

**Cost.** None.

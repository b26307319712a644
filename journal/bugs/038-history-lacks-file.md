# Bug 38: `config.history` lacks the replaced file

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** On one machine, the old limits were in no file.

**Cause.** The "old" files were read from the directory, which was already edited.

**Fix.** They come from the published copy.

**Test.** `ConfigStoreTest.shouldKeepTheReplacedFileWhenItsEditIsPublishedFromTheSameDirectory`.
It fails if the old files are read from the directory.

**Cost.** None.

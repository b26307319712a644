# Bug 5: a damaged unsaved entry stops a replica

Status: fixed.

**Found by.** A review of the code.

**Symptom.** A replica exited and asked for a restart when it could not read an entry that was not yet known as saved.

**Cause.** The replica may have acknowledged that entry, so it must not go on voting with it. Fetching the entry in place is not enough
either: no peer may have it. Only a start made it recover, and the process left that to a supervisor.

**Fix.** The damage now ends the replica with the exception of a deleted file. The same process starts a new replica, which recovers before
it votes.

**Test.** `DamagedFileTest.shouldRebuildInTheSameProcessWhenAnUnsavedEntryIsDamaged`.

**Cost.** None.

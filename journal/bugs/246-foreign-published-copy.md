# Bug 246: a new cluster runs on another's published copy

Status: fixed.

**Found by.** An independent tester of the fix of bug 25.

**Symptom.** A cluster that was copied over a trial's directories ran with the trial's passwords.

**Cause.** A different cluster ID was taken for an unpublished edit.

**Fix.** Nodes and commands refuse such a directory, and one whose edited day and addresses describe a clone.

**Test.** `ConfigStoreTest.shouldRefuseThePublishedCopyOfAnotherCluster`.

**Cost.** None.

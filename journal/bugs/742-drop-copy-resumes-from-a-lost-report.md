# Bug 742: A drop copy's second attempt resumes from a lost report

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** After a restore, its position without `StreamSegments` was rejected once and then accepted. It kept a void fill and missed a real one.

**Cause.** The check before a login is journaled looked only at the account's own stream, which a drop copy does not read. So the rejected login counted as having resumed in the new history.

**Fix.** `ResumeCheck` covers every stream that the login names.

**Test.** `ResumeAfterRestoreTest.shouldRejectEachLoginOfADropCopyThatNamesOnlyANumberWhichWasUsedAgain`.

**Cost.** A drop copy's login waits for the status of each stream that it resumes.

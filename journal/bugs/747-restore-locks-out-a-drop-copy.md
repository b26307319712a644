# Bug 747: A restore locks out a drop copy whose member got an account after the backup

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Each login was rejected for its position, so the reader never learned that this account's fills were void.

**Cause.** A position in a session that the configuration lacks was always invalid.

**Fix.** If that position is of an earlier history, and the replicas confirm that the gateway's configuration is current, the drop copy gets a notice that voids the whole stream.

**Test.** `ResumeAfterRestoreTest.shouldVoidTheReportsOfASessionThatTheRestoreHasRemoved` and `shouldRejectADropCopyThatNamesAnotherMembersStreamOfTheCurrentHistory`.

**Cost.** Each login that names such a stream waits for that confirmation.

# Bug 747: A restore locks out a drop copy whose member got an account after the backup

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Each login was rejected for its position, so the reader never learned that this account's fills were void.

**Cause.** A position in a session that the configuration lacks was always invalid.

**Fix.** If the partition has lost all of those reports, and the replicas confirm that the gateway's configuration is current, the drop copy gets a notice that voids the whole stream.

**Wrong guess.** The first fix took a position of an earlier history as proof of the loss. A promotion can keep a session's reports and lose its account, and independent testing got a valid fill voided that way.
The gateway now compares the position with the stream, and rejects the login if any of its reports has survived.

**Test.** `ResumeAfterRestoreTest.shouldVoidTheReportsOfASessionThatTheRestoreHasRemoved`, `shouldNotVoidTheReportsOfARemovedSessionThatTheJournalHasKept` and `shouldRejectADropCopyThatNamesAnotherMembersStreamOfTheCurrentHistory`.

**Cost.** Each login that names such a stream waits for that confirmation.

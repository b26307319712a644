# Bug 224: `wex journal verify` accepts half a journal without `synced-end`

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** `verify` and `dump` exited with 0, although `saved-end` named the full length.

**Cause.** Only `synced-end` gave the expected end.

**Fix.** Both commands, `wex check` and `recover-partition` use the higher of the two.

**Test.** `LogVerificationTest.shouldFindThatAJournalEndsBeforeItsSavedEnd`.

**Cost.** None.

# Bug 248: a password that was replaced in a stopped cluster logs in

Status: fixed.

**Found by.** An independent tester of the fix of bug 25.

**Symptom.** It traded for seconds during `cluster start`.

**Cause.** Nodes started on the published passwords, and the edit was published once they were ready.

**Fix.** A starting node takes the passwords of published accounts, and the operators, from the editable files. No journal depends on them.

**Test.** `ConfigStoreTest.shouldNotAcceptAPasswordThatAnUnpublishedEditHasReplaced`.

**Cost.** None.

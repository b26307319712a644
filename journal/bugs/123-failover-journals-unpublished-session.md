# Bug 123: a failover journals an unpublished session

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** A later member got the session's number, and traded past its kill switch.

**Cause.** A new primary journaled the accounts of the edited file that it had started on.

**Fix.** Nodes take accounts from the published copy (bug 25).

**Test.** `ConfigDistributionTest.shouldNeitherApplyNorServeUnpublishedEditsAfterARestart`.
It fails if only the accounts come from the editable file.

**Cost.** None.

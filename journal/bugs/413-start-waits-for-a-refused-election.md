# Bug 413: `cluster start` prints "recovering" until its timeout after a restore

Status: fixed.

**Cause.** The replica only logged why it refused the cold election.

**Fix.** A refusal that lasts a second is the `error` of `/health`. `cluster start` fails with it, and `cluster status` prints it.

**Test.** `RecoverPartitionIT.shouldResumeRestoredDataDirectoriesOnlyThroughARecoveryThatShowsTheLoss`.

**Cost.** None.

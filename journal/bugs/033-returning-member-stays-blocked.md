# Bug 33: a repeated `add-member` leaves the member blocked

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** The repeat exited with 0, and one partition rejected the member's orders.

**Cause.** The command released the kill switch only if the member had no account, and the first attempt had published the accounts.

**Fix.** It releases the kill switch before it publishes. Releasing it at every repeat would have undone an operator's later `kill-switch`.

**Test.** `InterruptedCommandsIT.shouldUnblockAReturningMemberInAPartitionThatMissedTheFirstAttempt`.

**Cost.** A second audit record.

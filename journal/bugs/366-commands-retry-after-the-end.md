# Bug 366: commands after the end of the day wait for their whole timeout

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** After `next-day` had ended the day in the journals, `open`, `close`, `halt`, `resume` and `kill-switch` retried for `--timeout` seconds. They then advised to repeat the command
when the partitions have a primary.

**Cause.** The client retried every refusal, as it must those of a backup.

**Fix.** That one refusal is final for its partition. The error names the partitions whose day has ended, those that have journaled the command, and `next-day`.
A paused replica of an ended partition still costs one timeout.

**Test.** `InterruptedCommandsIT.shouldRefuseMarketCommandsWithoutRetriesOnceTheDayHasEnded`.

**Cost.** None.

# Bug 350: a command that `next-day` overtakes succeeds without an added partition

Status: fixed.

**Found by.** An independent tester of the fix of [bug 315](315-refused-command-takes-effect.md).

**Symptom.** `enable-member` was suspended after its publication while `next-day --partitions 2` ran. It exited with 0, and the added partition
rejected the member's orders.

**Cause.** That fix let the new day's primaries take the command, which knew only the old day's partitions.

**Fix.** A primary's reply names its day. If that is a new one with another number of partitions, the command fails as incomplete and asks for a repeat.

**Test.** `InterruptedCommandsIT.shouldFailAnOvertakenCommandThatAnAddedPartitionLacks`.

**Cost.** None.

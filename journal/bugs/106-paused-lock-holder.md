# Bug 106: a paused node blocks its host's admin ports

Status: fixed.

**Found by.** An independent tester of threads and resources.

**Symptom.** The market could not be halted.

**Cause.** Nodes and commands waited for `config.lock` without a timeout, even to read.

**Fix.** Published copies are immutable directories that appear by a rename, and need no lock. Only the update of the editable files takes
it, waits 2 s, and is otherwise done later.

**Test.** `ConfigDistributionTest.shouldServeCommandsWhileASuspendedProcessHoldsTheLockOfTheDirectory`.
With an unbounded wait for the lock, its clean-up hung; it now fails instead.

**Cost.** None.

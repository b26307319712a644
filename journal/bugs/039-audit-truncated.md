# Bug 39: the audit trail cuts a command line

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** `audit` omitted 268 of 600 halted symbols.

**Cause.** The command cut its text at 2,000 characters.

**Fix.** The primary splits a long text over several records. One record would not do: 4,000 symbols can exceed a frame.

**Test.** `InterruptedCommandsIT.shouldAuditAllOfALongCommandLine`.

**Cost.** None.

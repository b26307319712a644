# Bug 48: `wex check` is clean after a recovery that voided fills

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** A recovery lost 341 of 807 reported trades, and the check exited with 0.

**Cause.** A journal counted as containing a stream if its last sequence was higher, which the jump made true. The lost range had no common
checkpoint.

**Fix.** A journal's digest has a checkpoint at the last report before each recovery. A received range must end at or before the end of its
own recovery's range. A received stream is split at a recovery, and the jump to a notice is no gap.

**Test.** `JournalPromisesTest.shouldCatchOnlyARecoveryThatVoidsAReceivedReport`.

**Cost.** None.

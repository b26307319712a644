# Bug 386: after a halt, a recovery disregards a better journal

Status: fixed.

**Found by.** An independent tester of the fixes of bugs 362 and 371.

**Symptom.** After the halt, one replica got a newer backup or its original volume. The backup had `SAVED_TO` 0, and across hosts the runbook said to ignore the complete journal.

**Cause.** Both fixes assumed that every journal had taken part in the halted set's cold election.

**Fix.** Another replica's halt applies to a journal only if it has the entry that follows that cold start. Across hosts, a higher position is ignored only if its journal has inputs from after the halted set's last cold start.

**Test.** `ForkPositionTest.shouldKeepANewerBackupThatTookNoPartInTheHaltedSet`.

**Cost.** Across hosts, the operator compares two times.

# Bug 31: a lost `next-day` leaves its copy on a day that never began

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** Every command in that copy failed, the repeat too.

**Cause.** The command installed its files locally whether or not a node had taken them.

**Fix.** It installs only chosen files that a replica has stored, and runs again after losing a race (bug 24).

**Test.** `ConfigDistributionTest.shouldBeginTheNextDayFromAChangeThatHasOvertakenIt`.

**Cost.** None.

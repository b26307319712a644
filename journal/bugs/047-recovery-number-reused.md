# Bug 47: a second recovery reuses the numbers of the first

Status: fixed.

**Found by.** An independent tester of the operator's tools.

**Symptom.** After two losses of the data root on one day, two orders had the same exchange order ID.

**Cause.** The recovery number was known only from the data root and from running consumers.

**Fix.** The record in `D/started` has the number, and a replica syncs it before it serves. The command proposes a higher one, and refuses a
used one.

**Test.** `RepeatedRecoveryIT.shouldIgnoreAnotherDaysKeptDirectoryAndUseANewNumberAfterTheLossOfTheDataRoot`.

**Cost.** None.

# Bug 37: a no-break space makes another member

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** The account had no limits, and the kill switch missed it.

**Cause.** Names in `credentials.csv` were not checked.

**Fix.** A new member's name with a control, format or unusual space character is refused, also at a planned cluster's first start.
Stripping it would have changed the ID of an existing member.

**Test.** `ConfigStoreTest.shouldRefuseOnlyANewMemberWithAnInvisibleCharacter`.

**Cost.** None.

# Bug 87: The previous day's orders take effect again with PossResend

Status: fixed.

**Found by.** An independent tester of FIX.

**Symptom.** 17 of 20 were accepted.

**Cause.** Only PossDupFlag caused the check of the age.

**Fix.** PossResend does too, with OrigSendingTime and with an order's TransactTime.

**Test.** `ResentOrderTest`.

**Cost.** None.

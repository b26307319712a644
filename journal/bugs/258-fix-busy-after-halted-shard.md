# Bug 258: After a halted shard's restart, the resend of an accepted order gets busy

Status: fixed.

**Found by.** An independent tester of the FIX changes, before their release.

**Symptom.** Busy told the member to send the order again.

**Cause.** Until its native login is answered, a session does not know that its journal was lost.

**Fix.** Meanwhile, an order with PossResend gets ReasonCode 107 instead of busy.

**Test.** `ForgottenOrderTest.shouldNotAnswerBusyForAResendBeforeItKnowsWhetherTheJournalWasLost`.

**Cost.** None.

# Bug 111: A MsgSeqNum above 2,147,483,647 gets a Logout

Status: fixed.

**Found by.** A comparison with the first release.

**Symptom.** It had worked there.

**Cause.** The limit was added for engines that parse 32 bits. Those never send such a number.

**Fix.** The limit is removed.

**Test.** `LogonRecoveryTest.shouldAcceptSequenceNumbersBeyond32Bits`.

**Cost.** None.

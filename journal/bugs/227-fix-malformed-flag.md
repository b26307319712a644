# Bug 227: An order with a Reject for a malformed flag is requested again

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** The resent copy was accepted.

**Cause.** Reading the flag threw before the MsgSeqNum was consumed.

**Fix.** The flags that decide sequencing are read without throwing, and checked afterwards.

**Test.** `SequenceGapTest.shouldNotRequestAMessageAgainThatGotARejectForAMalformedFlag`.

**Cost.** None.

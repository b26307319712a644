# Bug 398: A gateway dies between a BUSY and its mark

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** A gateway was killed as soon as its `BUSY` arrived, and a standby's copy of the order was accepted.

**Cause.** The refusal left before its copies to the other gateways. The rejection of an unknown symbol left no mark at all.

**Fix.** A login names the highest ID that its client has sent, and no order up to it trades afterwards ([logins-and-resends](../logins-and-resends.md)).

**Test.** `GatewayRefusalTest.shouldNotAcceptARefusedIdOnANewConnection` and `shouldNotAcceptAnIdThatWasRejectedForItsSymbol`.

**Cost.** None.

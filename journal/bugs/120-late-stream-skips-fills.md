# Bug 120: A stream that opens late skips fills

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** With `replayStart` 1, a fill after `LoginAccepted` never arrived.

**Cause.** The start was the end of the stream when it opened.

**Fix.** It is the last end known before `LoginAccepted`, or else the start of the day. The original case had a gateway that was cut off
accept a login, which bug 57's fix prevents. The test gets the same late opening from a partition that is down and a paused gateway.

**Test.** `StreamStartTest.shouldDeliverAFillThatPrecedesTheLateOpeningOfItsStream`.

**Cost.** A partition that was down at the login replays its whole day.

# Bug 373: A probe's reply makes a gateway forward all held cancels at once

Status: fixed.

**Found by.** `SaturatedGatewayTest`, when the fix of bug 368 changed its timing.

**Symptom.** After an outage, a slow gateway forwarded 2,745 held cancels of one session in one batch. While it read their answers, another member's orders got `BUSY`.

**Cause.** `BacklogPacer` timed a read from the loop's time, which the handler of a probe's reply in that read advances. Two such reads in a row seemed to take no time.

**Fix.** It times the read from its start, which the connection records.

**Test.** The third case of `SaturatedGatewayTest.shouldAnswerHeldCancelsInOrderAndInBoundedTime`.

**Cost.** None.

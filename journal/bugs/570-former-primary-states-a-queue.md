# Bug 570: a former primary keeps a gateway's window closed

Status: fixed.

**Found by.** Runs of half the surge that froze a primary. Seconds later, one gateway's cancels waited 0.3 to 1.6 s, and nearly all of its orders got `BUSY`.

**Symptom.** After any short overload, the gateway forwarded about 9,000 inputs a second, and still did when the load had fallen to a tenth.

**Cause.** Each acknowledgement states how long the link's last order waited in the socket. A primary that resumes reads its last orders late, becomes a backup, and never gets another.
So it stated that wait for good. A gateway that took its reports saw a standing queue, and held its window at the minimum for as long as any input waited.

**Wrong guess.** A killed gateway seemed to be part of the trigger. It only supplied the overload.

**Fix.** A replica states that wait only while it sequences the link's inputs.

**Test.** `OverloadDelayTest.shouldOpenTheWindowAfterAnOverloadThatFollowsTheReturnOfAFrozenPrimary`: 22,899 of 25,000 orders were refused, and now none.

**Cost.** None.

# Bug 382: After a pause of 10 s or more, a gateway still accepts a revoked password

Status: fixed.

**Found by.** An independent tester of the fix of [bug 367](367-resumed-gateway-accepts-revoked-password.md).

**Symptom.** A password was rotated while a gateway was paused. In about one round of five, the old one logged in or canceled orders after the gateway had resumed.

**Cause.** The first poll of the configuration can fail on connections that time out because of the pause. Its retry waited a twentieth of the time since the last success,
which included the pause. From 9.6 s, that exceeded the 0.5 s for which the gateway waits.

**Fix.** The retry delay grows with the sum of the earlier retry delays, so the first is always 20 ms.

**Test.** `ConfigPollerTest.shouldRetryAtOnceIfAPollFailsBecauseOfALongPause`.

**Cost.** While polls fail by timeout, their retries are up to 2 s sooner.

# Bug 1040: a gateway ends a session's credit in the middle of its overload

Status: fixed.

**Found by.** The simulator: `SaturatedGatewayTest` failed after a change of the replicas' timing.

**Symptom.** A member 5 ms from a saturated gateway got only `BUSY` for 25 ms at a time.

**Cause.** `SessionCredit` ends the limit when the session sends under half of it without waiting. With a long round trip, the credit overshoots to twice the gateway's capacity. In the interval in which the queue then
formed, the first request had not waited and few were read, which looked like a slow sender. A new limit takes 16 ms of late requests and a round trip.

**Fix.** The limit ends only if the interval's last request has not waited either.

**Test.** `SessionCreditTest.shouldKeepTheLimitWhenFewRequestsAreReadBecauseAQueueHasFormed`.

**Cost.** After a pause of the gateway, a limit can end one interval of 4 ms later.

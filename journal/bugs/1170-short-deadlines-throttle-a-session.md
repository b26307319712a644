# Bug 1170: an idle gateway throttles a session with short deadlines

Status: fixed.

**Found by.** Independent model-run testing of the fix of bug 1013.

**Symptom.** A client set its deadlines 3 ms ahead. After one burst, its `OrderCredit` fell to 1,000 a second and stayed there. With deadlines under 1 ms, no burst was needed.

**Cause.** The credit took the last 5 ms before a deadline for a wait, so such a client's requests never looked fresh.

**Fix.** A deadline counts only once it is missed.

**Test.** `SaturatedGatewayTest.shouldNotThrottleASessionThatMeetsItsShortDeadlines`.

**Cost.** A simulated sender 10 ms away, with a backlog behind its TCP window, gets 241 orders per millisecond accepted instead of 251.

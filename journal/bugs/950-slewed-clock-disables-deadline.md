# Bug 950: after a host's clock is slewed, late orders take effect

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** The primary's monotonic clock lost 250 ms in 3 s, as when a time daemon corrects it. A minute later, orders that had waited 150 ms in its socket were accepted.

**Cause.** `PeerClock` kept the highest offset that any reply had shown, and lowered it by only 200 parts per million. So gateways converted each deadline 250 ms too late, for 20 minutes. The client library and FIX gateways use the same class.

**Fix.** A round trip also bounds the offset from above. A sample that refutes the estimate replaces it. A probe's reply reads the clock, instead of stating the start of its iteration, which can precede the probe.

**Test.** `PeerClockTest.shouldFollowAClockThatIsSlewedBack`.

**Cost.** One clock read per probe. After a slew, an error of up to a probe's one-way delay remains until the drift allowance has removed it. During one, a deadline is late by what the clock has lost since the last probe.

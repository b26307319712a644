# Bug 1013: A session that exceeds its TCP window gets only BUSY

Status: fixed.

**Found by.** The simulator.

**Symptom.** A member 6 ms away sent 690 orders per millisecond through buffers of 256 KiB, to a gateway that could accept 290. After 100 ms none was accepted, for as long as the overload lasted. With buffers of 16 MB, 250 were.

**Cause.** The gateway refused orders faster than TCP delivered them. So the backlog was at the member, and each order arrived past its deadline at an empty socket. `SessionCredit` saw only the wait in the socket, and never limited the session.

**Fix.** The credit follows the same figure as `queuedUs`: that wait, or the delay beyond the transit allowance if it is longer. Since [bug 1170](1170-short-deadlines-throttle-a-session.md), that delay counts only once the deadline is missed.

**Test.** `SaturatedGatewayTest.shouldAcceptAsManyOrdersOfAnOverloadThatExceedsTheTcpWindow`.

**Limit.** The backlog must drain first. The accepted rate recovered within 0.3 s at a distance of up to 10 ms. At 20 ms it was only 45 per millisecond after 0.6 s, and rising.

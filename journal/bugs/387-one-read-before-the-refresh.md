# Bug 387: a resumed node can read a revoked session's requests once

Status: fixed.

**Found by.** An independent tester of the fix of [bug 367](367-resumed-gateway-accepts-revoked-password.md), by reading.

**Symptom.** None was observed: 18 pauses of an idle, polling gateway did not show it. A cancel that was sent after `rotate-credential`, on a connection with the old password, could take effect.

**Cause.** The node looked for a pause only between iterations. One that began before an iteration's poll, or between two of its reads, was followed by reads under the old configuration.

**Fix.** It also looks before it handles each ready socket. A pause between that check and the read was still noticed too late, so it now looks again after each read of frames, before it handles them.

**Test.** `NioNetworkTest.shouldNotReadASocketThatTheDispatchListenerHasClosed` and `SystemPlatformTest.shouldDeliverNoFrameOfAConnectionThatTheDispatchListenerClosesAfterItsRead` cover the mechanism. No test can time a signal within an iteration.

**Cost.** One more clock read per iteration, per ready socket and per read, in gateways, publishers and relays.

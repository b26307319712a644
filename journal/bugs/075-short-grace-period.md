# Bug 75: A short grace period fires for a connected member

Status: open. The reported case is fixed, but a short period now ends up to 250 ms after a gateway's exit, where fbfc45e promised detection in 25 ms.

**Found by.** An independent tester of the promises.

**Symptom.** A handover to a replica that the gateway was cut from canceled orders with a period of 20 ms.

**Cause.** A primary allowed gateways only 25 ms to find it, after an election or a reset link.

**Fix.** A due cancel waits until 250 ms after a link has closed. A new primary waits until 250 ms after every gateway has reached it, for
at most 3 s.

**Test.** `GracePeriodTest.shouldKeepTheOrdersWhenTheGatewayPausesDuringAFailover`,
`shouldKeepTheOrdersWhileTheGatewayReplacesALinkThatWasReset`. `shouldCancelAtTheEndOfAShortPeriodAfterTheGatewayExits` is an expected failure.

**Cost.** In those cases, a shorter period ends late. The 3 s cannot be shortened. To a new primary, a gateway that has not connected looks the same whether it has
exited or is paused with its members connected, and a paused one is promised 3 s. Nor can the wait be limited to that gateway's own sessions: it may have
accepted a login of any session while the partition had no primary. So this is the documented time to detect a silent gateway.

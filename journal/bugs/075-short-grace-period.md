# Bug 75: A short grace period fires for a connected member

Status: fixed, with the limit that a short period ends up to 250 ms after a gateway's exit.

**Found by.** An independent tester of the promises.

**Symptom.** A handover to a replica that the gateway was cut from canceled orders with a period of 20 ms.

**Cause.** A primary allowed gateways only 25 ms to find it, after an election or a reset link.

**Fix.** A due cancel waits until 250 ms after a link has closed. A new primary waits until 250 ms after every gateway has reached it, for
at most 3 s.

**Proof that 25 ms would cancel a connected member's orders.** Take two runs. In the first, the gateway is killed. In the second, a firewall ends its
connections to all other nodes and rejects new ones for 150 ms, while its members stay connected. For those 150 ms every other node receives the same bytes in both, including
the refusal of any probe of the gateway's ports. So a primary that cancels in the first run cancels in the second. An orderly exit needs no wait: its drain ends each login on the link.
Only a second process on the gateway's host, on a path that the firewall spares, could tell the runs apart. A cut that outlasts both 250 ms and the period still cancels.

**Attempt.** With a wait of 25 ms after a closed link, the expected failure passed, and both tests of a reset link canceled a connected member's order.

**Test.** `GracePeriodTest.shouldKeepTheOrdersWhenTheGatewayPausesDuringAFailover`,
`shouldKeepTheOrdersWhileTheGatewayReplacesALinkThatWasReset`, `shouldKeepTheOrdersWhileAFirewallBrieflyRejectsAllLinksOfTheGateway`,
`shouldCancelAtTheEndOfAShortPeriodAfterTheGatewayDrainsAndExits`. `shouldExtendAShortPeriodTo250MsAfterTheGatewayExits` asserts the limit.

**Cost.** In those cases, a shorter period ends late. The 3 s cannot be shortened. To a new primary, a gateway that has not connected looks the same whether it has
exited or is paused with its members connected, and a paused one is promised 3 s. Nor can the wait be limited to that gateway's own sessions: it may have
accepted a login of any session while the partition had no primary. So this is the documented time to detect a silent gateway.

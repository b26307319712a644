# Bug 397: The library's resend of an order trades late

Status: fixed.

**Found by.** An independent tester of the order's age.

**Symptom.** After its gateway was paused and then killed, an order was accepted 630 ms late, and reported a wait of 0.5 ms.

**Cause.** The library resent an order that was younger than `maxOrderAgeMs` as a new one.

**Fix.** A login names the highest ID that its client has sent, and no order up to it trades afterwards ([logins-and-resends](../logins-and-resends.md)).

**Test.** `GatewayRefusalTest.shouldNotTradeTheLibrarysResendOfAnOrderThatDiedWithAPausedGateway`.

**Cost.** Orders that were in flight at a gateway's failure get `BUSY`.

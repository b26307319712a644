# Bug 14: An ID that a gateway refused is accepted on a new connection

Status: open.

**Found by.** A limit that was documented after a failing run; an independent tester reproduced it.

**Symptom.** An order got a gateway's `BUSY`. Its copy on the next connection was accepted. It took effect once.

**Cause.** A gateway's refusal is in no journal.

**Attempts.** No design keeps both a prompt `BUSY` and the refusal. While a partition is down or stalled, nothing can be saved, and the
gateway may fail after it has answered. The partition and the next gateway are then in the same state as if the order had been lost on its
way, in which case its copy must be accepted. Forwarding the refused ID later would narrow the window but not close it, and would add inputs
in an overload, so it was not built. The client library never resends such an ID.
One fix is left: answer `UNAVAILABLE` until a partition has saved the mark. It gives up `BUSY` in stalls and outages, and costs a round trip in an overload.

**Test.** `GatewayRefusalTest.shouldNotAcceptARefusedIdOnANewConnection` is an expected failure.

**Cost.** None.

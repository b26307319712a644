# Bug 751: A gateway's drain gives `BUSY`

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** Under 20,000 orders a second, a restart of a gateway refused up to 114 orders.

**Cause.** The gateway disconnected as soon as the member had stopped sending. The next login could overtake the orders that it had forwarded, and held ones were dropped.

**Fix.** It also waits for their answers, within the same 250 ms. That needs no change of a client.

**Test.** `GatewayDrainTest`.

**Cost.** A drained session pauses for one more round trip to the partition.

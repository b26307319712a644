# Bug 62: A gateway's BUSY for an order that a later login has filled

Status: open.

**Found by.** An independent tester of the promises.

**Symptom.** `ACCEPTED` and `FILLED` on the second connection, and afterwards `BUSY` on the first.

**Cause.** An ID above the mark at the login proves nothing once a later login exists, and a gateway without a primary cannot hear of one.

**Attempts.** A gateway that has had no contact with the primary for 330 ms, and does not know the partition to be down, now answers
`UNAVAILABLE`. That fixes the reported case, and bugs 215 and 240.

The rest has no fix that keeps a prompt `BUSY`. A `BUSY` that is true when written can be delayed on its connection for any time, while the member
resends elsewhere. The copy could be refused only if the refusal had been saved first, which is impossible in the stalls and outages for
which `BUSY` exists (bug 14). The client library is not affected, because it closes a connection before it opens the next.
The fix that is left for bug 14, at the price of `BUSY` in stalls and outages, would end this bug too.

**Test.** `GatewayRefusalTest.shouldAnswerUnavailableWhileCutOffFromALaterLogin` passes.
`shouldNotDeliverABusyAfterACopyOfItsOrderWasAccepted` is an expected failure.

**Cost.** Some refusals in an outage are `UNAVAILABLE` instead of `BUSY`.

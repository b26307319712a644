# Bug 62: A gateway's BUSY for an order that a later login has filled

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** `ACCEPTED` and `FILLED` on the second connection, and afterwards `BUSY` on the first.

**Cause.** An ID above the mark at the login proves nothing once a later login exists, and a gateway without a primary cannot hear of one.

**First fix.** A gateway that has had no contact with the primary for 330 ms, and does not know the partition to be down, answers
`UNAVAILABLE`. That fixes the reported case, and bugs 215 and 240. A `BUSY` that is only delayed on the member's connection is now true too,
because the gateway journals a mark and the copy is refused as well ([bug 14](014-refused-id-on-new-connection.md)).

What remains is a later login that is sequenced before that mark: in about the first 150 ms of a cut, after which a peer forwards it, in the first 330 ms of a cut from the peers too, or while the first gateway has no credit. Bug 14 has the
proof that this excludes a prompt `BUSY`, and the measured attempts. A cut from every node is exactly the proven case.
The client library is not affected, because it closes a connection before it logs in on the next.

**Fix.** A login names the highest ID that its client has sent, and no order up to it trades afterwards ([logins-and-resends](../logins-and-resends.md)). That replaces the first fix.

**Test.** `GatewayRefusalTest.shouldNotAcceptACopyOfAnOrderWhoseBusyIsDelayedAtAGatewayThatIsCutOff`.

**Cost.** None.

**Reopened.** For a login without the field, the reported case returned. `UNAVAILABLE` from a gateway that had suspected a cut for 80 ms fixed that case, but not the start of a cut.

**Fix for those clients.** Their `BUSY` [waits for a saved mark](014-refused-id-on-new-connection.md), and a superseded login's mark has no effect. No threshold remains.

**Test.** `EarlierClientTest.shouldNotAnswerBusyForAnOrderThatALaterLoginHasEnteredAtTheStartOfACut` and `shouldNotTakeTheMarkOfALaterLoginForItsOwn`.

# Bug 14: An ID that a gateway refused is accepted on a new connection

Status: fixed.

**Found by.** A limit that was documented after a failing run; an independent tester reproduced it.

**Symptom.** An order got a gateway's `BUSY`. Its copy on the next connection was accepted. It took effect once.

**Cause.** A gateway's refusal was in no journal.

**First fix.** The gateway now follows its refusals with a `MarkInput`, after which a copy gets `BUSY` too. With credit, that is written before the refusal.
Otherwise it precedes the gateway's next login, also across an outage. That fixes the reported case. A superseded login's mark has no effect, because it
could refuse the new orders of a standby.

From 100 ms into an outage, the gateway also keeps its unsaved marks like [held logins](122-login-setting-misses-partition.md). It sends them to the other gateways in the loop iteration of the
refusal, and each gateway writes them to its file 50 ms later. Every gateway forwards its copies before any login. So a refusal in an outage survives the failure of
its gateway, a move to another one, and a restart of all.

The ID can still be accepted if the new login is sequenced before the mark or any copy of it. That needs a gateway that is cut off from its peers too, or that fails
or is left before the mark has gone: in an overload, or in about the first 150 ms of an outage.
The client library never resends such an ID, and the FIX gateway resends no order.

**Proof that the rest excludes a prompt `BUSY`.** Let both backups lag, as in a surge, so that nothing can be saved for 100 ms. Take two runs:

1. The member sends order n. The 5 ms limit demands a busy reply after 5 ms. The gateway and the primary then fail.
2. The member sends nothing, and the same two nodes fail.

The backups have received the same bytes in both. In each run the member logs in at another gateway and sends order n, with the same bytes: a released
client does not mark a copy. In run 2 that is the next ID above the mark, and must be accepted. So it is accepted in run 1.

**Attempts.** Holding each refusal until the partition has acknowledged its mark was built as a prototype, with two policies for a stage that is overdue or
stalled. Each ran three times, alternating with the version that was kept: 500,000 messages/s from 50 sessions for 10 s, with one partition, one gateway and the generator on four cores.

| Policy | Refused requests | Gateway's refusals that are `UNAVAILABLE` | Added to each `BUSY`: p50 | p99 |
|---|---|---|---|---|
| `BUSY` at once, then the mark (kept) | 55, 63, 60% | not counted | 0 | 0 |
| Wait for the mark | 61, 60, 63% | 0 | 14, 14, 14 ms | 85, 65, 47 ms |
| `UNAVAILABLE` while overdue | 62, 63, 62% | 72, 73, 71% | 7, 7, 7 ms | 17, 19, 18 ms |

An overloaded partition is one that cannot save in time. So the first policy makes the reply wait far past 5 ms, and the second replaces most busy replies
with one that the released example program does not retry. Both break the promise of a prompt busy reply in every overload, to protect only a client that resends a refused ID against the protocol.

A third prototype waited for the mark only while the primary accepted inputs, and for at most 5 ms. On an idle simulated cluster, a refusal then took 2.0 instead of 0.24 ms.
It was not kept. With a healthy partition, a gateway gives `BUSY` only to an order that is already 5 ms old, so any wait is past the limit. For the rate limit it would fit,
but that leaves the case in which nothing is saved, and the expected failure still failed.

The proof extends to the peers: a cut of the gateway from all nodes is not noticed within 5 ms. Copying every mark of an overload to the peers would narrow the rest, but each
gateway would then forward every session's marks to a partition that already refuses orders.

Two other designs were not built. A login could raise the mark past a range that the previous one had reserved, but a client with its own counter would
then get `DUPLICATE` for new orders. A login could name the highest ID sent, but a client that knows it can already resend with `queuedUs` 65,534.

**Fix.** A login names the highest ID that its client has sent, and no order up to it trades afterwards ([logins-and-resends](../logins-and-resends.md)). That replaces the first fix.

**Test.** `GatewayRefusalTest`, above all `shouldNotAcceptAnIdThatAGatewayRefusedWhileItWasCutOffFromAllNodes`.

**Cost.** Nine bytes in a login. A login without the field is not protected.

**Reopened.** That fix took the marks away from the clients of earlier releases, for which the reported case returned. A gateway then again journaled a mark after its `BUSY`, which left the case of the proof above.

**Fix for those clients.** The proof excludes only a `BUSY` that is both prompt and true. For a login without the field, the gateway now holds each final refusal until a status of that same login shows a mark that covers it.
After 30 ms by default, or without a responsive primary, it answers `UNAVAILABLE`, which promises nothing about other copies. The [journal](../logins-and-resends.md#clients-of-earlier-releases) has the cost.

**Test.** `EarlierClientTest.shouldNotAcceptAnIdThatWasRefusedByAGatewayThatThenFailed` and `shouldAnswerUnavailableIfTheRefusalCannotBeSaved`.

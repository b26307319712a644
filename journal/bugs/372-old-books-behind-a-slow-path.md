# Bug 372: books behind a slow relay or link are old without a stale mark

Status: fixed. [Confirmations on the reader's clock](../feed-freshness.md) have since replaced the mechanism below, and cover the last hop too.

**Found by.** The search for the cause of bug 124's unmarked books, with slow nodes and links in simulation.

**Symptom.** With 1,000 symbols and 3,000 orders/s behind two relay tiers, a healthy subscriber showed books as current that lacked events of this age:

| Fault | Age before the fix |
|---|---|
| A relay of the first or second tier reads 33 kB/s | 3.6 and 3.5 s |
| The latency between the tiers rises to 300 ms | 3.7 s |
| The last relay resumes after a pause of 3 s | 2.8 s |
| The delay from all replicas to the publishers rises steadily | 2.2 s |

**Cause.** A mark came only from silence, from the parent's own mark, or from a publisher that knew of newer entries. A parent sends heartbeats while its child has no credit, so a
slow link is never silent, and one pass over the books can take any time. A relay that resumed sent the books that it had before its pause. A publisher took any
confirmation as new when it read it.

**Fix.** Both hops now measure a round trip, which needs no synchronized clocks.

- A relay's heartbeat is a `BookAgeProbe`. The parent replies after a whole pass over the child's books, and subtracts the age of its own, so the tiers share one limit.
  At one second the relay marks the link's books, and each that arrives, until the age is under half of that (`LagMonitor`). It checks this before each round too, because timers run in
  the order of their deadlines after a pause.
- A publisher ignores the confirmations of a replica whose last answered `LinkProbe` is a second old.

A lagging relay stays ready and keeps its parent. A failover would request an image of every book from a relay that is short of time. Books from a sibling have their own second.

**Test.** `SlowPathTest`.

**Cost.** Up to 20 more small messages a second to each child relay, and 20 each way between a publisher and each replica. A relay that lags marks books that may be only half a second old, and sends each
book again at both changes. In the second tier, one lagging partition can mark the books of all. A link with a round trip above about 0.5 s no longer carries current books steadily.

# Independent promise check

`wex check` shares codecs and a client library with the exchange. A helper (a model) that wrote none of the code therefore
wrote Python clients, an order book and a checker from the documents alone. They are not committed.

## Promises

| Promise | Check |
|---|---|
| An acknowledged report survives and never changes | every sequenced report equals a final replay, taken after killing both primaries |
| A retried ID takes effect at most once; a `BUSY` ID never | effects are counted per session and order ID |
| One gapless sequence for traders, drop copies and feeds | stream and symbol sequences; ITCH order messages equal the independent book's |
| Price-time priority, replace, IOC, FOK, market orders, partial and mass cancels | the independent book reproduces every event |
| Every request is answered, and takes effect in the order sent | also the cause of each `DUPLICATE`, `NOT_OPEN` and `REJECTED` |
| Feeds show only books that existed, in order | levels, totals and checksum of each update |
| Feeds catch up within one second | measured when trading stops, after the nodes have recovered |
| No order is queued past 5 ms; no cancel is refused | the gateway's own `queuedUs`; no `BUSY` or `UNAVAILABLE` for a cancel |

## Method

Two partitions, two gateways, four publishers, two relays and 24 symbols ran on eight shared cores. Four traders retried 10%
of their requests, and two of them often reconnected with requests in flight. A drop copy of all sessions, three binary
subscribers (one slow) and two ITCH readers recorded too. Each run had 26 kills, pauses and wipes of all node kinds, in four
rounds with restarts between them. One round kills two replicas of one partition and both publishers of the other.

| Commit | Extra load | Traders' requests | Resent | Reports | Books | ITCH messages | Catch-up | Violations |
|---|---|---|---|---|---|---|---|---|
| 71640b6 | none | 101,222 | 6,857 | 160,185 | 53,566 | 88,787 | 333 ms | 0 |
| 71640b6 | `wex load`, 15,000/s | 307,826 | 10,816 | 1,232,620 | 173,649 | 942,480 | 504 ms | 0, but see finding 1 |
| 0b93ff8 | none | 98,540 | 7,548 | 153,147 | 47,566 | 84,827 | 414 ms | 0 |

The checker detected four of four mutations: a changed fill, a lost report, a wrong book sequence and a lost ITCH message.
A workload of 38 rows went through `wex load`, `wex check` and `wex history export` on both commits. The keys and columns of
the status JSON, `summary.json` and `reports.csv` were as specified. Not covered: WebSocket, GLIMPSE, network partitions and
sustained overload.

## Findings

1. **Open.** In the second run, `wex check` reported 41 `FEED_CATCH_UP` violations for the load's own subscribers. The five
   that it printed are of a stalled subscriber that resumed while a relay was paused. The likely cause is that 750 ms of
   silence and up to 200 ms of backoff leave too little time to reconnect. The others were not traced; the load ended while
   one partition had no quorum and the other no publisher. The run was not repeated.
2. **Open.** `wex load` does not end while other clients keep filling its resting orders: a 45 s run took 178 s.
   `SenderGroup.hasFinishedReceiving` measures its timeout from the last report, not from the last answer.
3. **Fixed in a134511.** A workload's `cancel` row that repeated its order's side, quantity and price was sent as a partial
   cancel to the same total, which left the order open.
4. **Documented in a134511.** A workload quantity beyond 32 bits is an input error, not a `rejected` report.

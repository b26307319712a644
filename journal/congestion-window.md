# One window, and holding orders during a late sync

## Problem

With 3% of the CPU time withheld, the surge refused 13 to 73% of its requests, and the bare path none. [An earlier entry](two-order-limits.md) traced much of that to feedback. One backlog of 2 ms halved `CreditController`'s
credit to below the offered load. `BacklogPacer` let a session's overdue cancels out at 32 per 2 ms, with all its orders behind them, so cancels waited up to 0.6 s. And any entry that was 5 ms late made the primary refuse everything.

## Design

| Question | Options | Choice |
|---|---|---|
| What shows a queue? | Late answers; the matcher's speed; waits that the replicas measure | The waits, on running clocks, in each `LinkAck`. Late answers also mean jitter or a sync |
| How large is the window? | A rate times a latency; the cost in flight, scaled to the target queue | The latter, as in FAST TCP. It needs no estimate of capacity. Without a queue there is only a burst limit of 4,000 per ms |
| A late sync | Refuse from 5 ms; sequence until the deadline; hold at the primary | Hold (`HeldOrders`). Sequencing would make 31 ms of orders wait out a real stall, instead of 6 |
| Fairness | A multiple of the free part; an exemption below half a fair share | The exemption. The first keeps a single session at four fifths of the window, which this formula would shrink again each round trip |
| Held cancels | Their own pacer; a slow start of the window | The slow start |
| The matcher's part of an order's wait | The head's age; the predicted drain time; the lower | The lower. The prediction alone refused two to three times as much after pauses, and did not bound a steep overload either |

## Each change's gain

Simulated: a matcher of 1,100 orders/ms, 20 sessions, four pauses of 15 ms in 280 ms. The figures are `BUSY` in percent at 250 and 400 orders/ms, with 2.8 ms round trips.

| Cumulative | Primary paused | Both backups paused |
|---|---|---|
| The window | 0, 2.6 | 11.9, 13.5 |
| Holding at the primary | 0, 2.8 | 1.8, 5.8 |
| Matching in slices, a read quota on links, and a short wait in an overload | 0, 5.5 | 0.7, 5.7 |
| No decrease just after a pause (with the new flush policy) | 0, 0 | 0, 0 |

At three times a simulated sequencer's capacity, the read quota raised the accepted share of capacity from 69 to 92%: the primary had read a whole window before it replicated any of it.

Real runs are single and unchecked. Those of half the surge shared their host and disk with other work, which changed its speed twofold between runs, and other parts of the path changed between them.

| Half the surge, 16 cores | Busy, % |
|---|---|
| Before, with 3% withheld | 5.7, 6.1 |
| The window alone | 4.2 |
| With holding | 2.1 |
| Later versions, with 3% withheld | 0.8, 1.5, 5.7, 6.0. The last had a stall of 77 ms, and the one before it a matcher at about 60% load |
| Nothing withheld: any wait counts / only a standing one | 0.63 / 0.28. Refusals behind the window fell from 53,000 to 800 |
| The final version: nothing / 3% withheld | 1.3 / 2.0, nearly all in three or four of the 15 seconds. Their cause was not determined |

| The whole surge, 32 slower cores, 8 gateways, before the second slice | Quiet | 3% withheld |
|---|---|---|
| Decrease from 1.5 ms | 13.7 | 21.6 |
| On a path with pauses, only from 3.5 ms (with 2 to 4 times the steal) | 24.9 | 29.8 |
| No window | 31.0 | 34.6 |

Counters by cause showed that this was a true overload of the primary, at under half of its matcher's capacity. A busy primary appends one entry of 3 KiB per iteration, and applied one slice of 4 KiB, which is one entry.
So its backlog never drained. The next version applied two ([since replaced](primary-backlog.md)). In the simulator, that takes the refusals after one pause from 896 to 0. Three slices would drain faster, but acknowledge the start of an overload 5.6 ms late.
The comparison of the two thresholds has to be repeated with that change.

## Wrong guesses

- **A window that ends a queue can keep itself closed.** It releases bursts, and the end of a burst waits although the partition is mostly idle. So a wait above the target counts only in a stage that has been busy for 3 ms,
  and the stages' waits are compared, not added.
- **A gateway cannot see every pause.** The backlog of another gateway or a member looks like the start of an overload. So a path that has had a pause in the last 2 s needs a queue of 3.5 ms that outlasts three such pauses.
  Real hosts are probably always in that mode. In it, the first 100 ms of a simulated overload are acknowledged 6 to 20 ms late at p99, and the next 100 ms 4 to 5 ms, or 10 ms at three times the capacity with 2.8 ms round trips.
- **A busy gateway took its own iterations for silences of the partition.** Silence now ends when the link's socket was last seen empty.
- **A gateway's own backlog of reports must not lower the window.** Cancels then queued at a saturated gateway for 2 s, with every order behind them.

## A saturated gateway

One gateway, 100 sessions and 3 million messages/s, one run each:

| Cumulative | Took effect per second | Cancels' p99 |
|---|---|---|
| [Credits](bugs/006-saturated-gateway.md) | 93,000 | 1.6 s |
| A read budget per iteration, links that are read until empty, and the gateway's own backlog as a queue | 48,000 | 2.1 s |
| Without the last | 498,000 | 171 ms |

## The gateway's CPU time

In half the surge, socket calls take 65% of a gateway's loop, and no method of its own more than 1.5%. With one session at 1.5 million messages/s, its own code takes about 450 ns per message, as evenly spread.
`RequestMeter` was the largest part, at 8%. Above 10,000 requests a second it now times one in 16, and logins share their codecs. The gain of both is below the noise of these runs.
Packing orders and reports on links was not built: all socket calls of that single session, the member's included, were 19% of the loop.

10,000 sessions on two gateways at 150,000 messages/s got 6, 7 and, in the final version, 0.6% `BUSY`. Nearly every message needs a read and a write of its own, and most refusals were of orders that had waited in members' sockets.
One session at 1.5 million messages/s gets 11.6%, against 11.2% before these changes.

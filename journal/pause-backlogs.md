# Refusals after pauses, on machines with spare capacity

## Problem

On small machines the surge got 9.5% busy replies although no host used over 2.3 of its 4 cores. Of those, 7% were past their deadline. The rest counted as queueing:
24% behind the window, 22% in a primary's socket, 21% before the primary, 12% in a gateway's socket, and 12% for the matcher. `wex_refused_orders_total` now gives these causes.

## Reproducing it

**The first guess, that the window closes on jitter, was mostly wrong.** `NoisyCluster` simulates three gateways and one partition with a round trip of 3 ms, and random pauses and jitter in every process.
With four sessions per gateway and free socket calls, the window never closed at up to half of the capacity, and removing it changed nothing.

Real processes showed what the model lacked. At 500,000 messages/s with 15% of the CPU time withheld, 8.6% were refused. Roughly a third of those were in no node's counter, and so the client's under an `OrderCredit`; of the rest, 85% had waited longest at the gateway.
A trace of those orders had iterations of 4 to 9 ms of running time. After a pause, a gateway read all its sockets, wrote all of them, and wrote its links only in between. The busiest session got one slice of 0.2 ms per iteration.
With 120 Zipf sessions per gateway and 10 µs per socket call, the simulation did the same.

## Changes

| Cause | Change |
|---|---|
| Long iterations | Writes to members get a time slice ([since ranked](edge-latency.md)), and a link is written between reads once its batch is 0.2 ms old |
| While its socket was backlogged, a primary dated an order from its send time, which is early by a whole round trip | It adds the link's lowest round trip, which it learns from the same timestamps |
| For as long again as a pause, a busy socket kept its age although it was empty. So the sender's flush interval, pauses and jitter counted as a queue | `ArrivalEstimator` has two bounds. Only the deadline uses the earlier one |
| `HeldOrders` released one batch per iteration. A faster link then queued there for good, and no acknowledgement showed it | Each new order releases one more. A simulated pause of 8 ms had cost 46,340 refusals, and now none |
| `SessionCredit` cut a session to a third after 4 ms of late requests, which the backlog of a pause causes too | It waits for 16 ms, and for a wait that is not shrinking |
| The window closed for a queue that the primary would have accepted | [Below](#the-window) |

Simulated busy replies in percent, for 1.5 s each. A run's refusals come from a few episodes, and variants saw different pauses, so only factors of several mean anything.

| Pauses; round trip; orders/ms | Before | All but the third | Without the time slice | Without the round trip |
|---|---|---|---|---|
| A quarter of the time; 3 ms; 375 | 1.1, 1.2 | 0.05, 0.60 | 0.59 | 0.40 |
| The same on loopback | 0.8 | 0.57 | 1.6 | 0.75 |
| 5 to 15 ms, and jitter; 3 ms; 375 | 1.1 | 0.08 | 0.30 | 1.06 |
| 0.5 to 5 ms; loopback; 550 | 1.2 | 0.03 | 0.42 | 0.01 |

The credit's change gained nothing in those runs, and that of `HeldOrders` only in the third (0.15 without). Real processes with 15% withheld then had no client's refusal and 3.3% in all, but on another shape of cluster (one partition, four gateways).
The second bound lowered the primary's refusals for its socket in five of six simulated pairs, but not the total. With real processes and 20% withheld, those fell from 8,700 and 3,500 to 3,600 and 1,400, and the total did not either.

Half the surge on small machines then had 2.4 and 1.8% (d7052dd: 3.9%), before the second bound and the steadier window. 0.3% were past their deadline, on hosts that lost up to 1.8 cores.

**Not built:** counting a wait only during a sustained overload. It would turn the remaining refusals into queueing beyond the 5 ms that members are promised, and the deadline alone would still miss the goal of 0.05%.

## Short pauses

The whole surge on quiet small machines still got 5.7%, of which the deadline explained 0.01%. Iterations took 0.03 to 0.08 ms at p50 and 1.6 to 2 ms at p99, with little steal. The probable cause is the tunnel, which preempts the loops.
A step of under 1 ms counted in full, and any longer one as 1 ms. A link's flush interval, up to 1.9 ms there, counted too. Simulated with pauses of 0.2 to 2.5 ms every 4 ms and slower CPUs, in percent:

| Orders/ms | 400 | 480 | 560 |
|---|---|---|---|
| Before | 0.30 | 0.38 | |
| Only 1.7 ms less of the link's wait | 0.015 | 0.25 | |
| Only a step limit of 0.2 ms in every process | 0 | 0.08 | |
| Only read slices of 0.6 ms | 0.30 | 0.38 | |
| No flush interval, and an adaptive step limit in gateways | 0.008 | 0.14 | 1.1 |
| **The same in replicas too, adapting faster** | 0.005 | 0.02 | 0.10 |

A fixed limit of 0.25 ms took the steps of a slow CPU for pauses, and hid its queue. So each pause doubles the limit, and each other step lowers it by a 64th. A primary now reads its clock after each slice of matching.

**Both changes are reverted;** 57702d6f7 has them. They leave a node's own waits out of the queue limit: its hold on a link, and any rare step of real work over 0.25 ms. With them, small machines
[still refused 2 to 4%](full-scale.md#after-the-first-changes).

The simulation has none of those machines' refusals in gateways' sockets, which were 22%. While a busy session's socket is never empty, its orders are dated from their send time,
which includes the member's flush interval and jitter. Recording the socket's unread length at the end of each slice would date them exactly.

## The window

The rules for when it closes have [since been replaced](overload-detection.md).

A refusal costs the primary nearly as much as an acceptance. So near the capacity, one millisecond too much in its queue refuses many milliseconds of orders, and only a gateway can end that.
But a limit on a jittery path leaves the partition idle for a round trip or two, so it must not begin needlessly.

| On a path with pauses, the window closes after | Busy at 800 orders/ms on loopback, % | At 600 with 3 ms, jitter and long pauses |
|---|---|---|
| A queue of 3.5 ms that outlasts three recent pauses ([before](congestion-window.md)) | 24 | 2.0 |
| 8 ms net of such a queue | 25 | 3.0 |
| **5 ms net of answers that exceed the queue limit** | 12 | 0.8 |

The replicas state their longest queue, but the limit applies to the sum. So the first two rules both missed overloads and saw false ones. The last uses the primary's own verdict, and is never the first to refuse.
On a path without a pause in 2 s, the window still closes at the first queue, because no other rule bounds the start of an overload. It then also takes the latency above its minimum for a queue, which gained 1.4 ms at that start.

**In a lasting overload it oscillated.** A trace of real processes had cycles of 45 ms, between 80 and 5,400 inputs. The primary's matcher may lag its backups, so its queue is in no latency, and scaling by the latency overreacted.
Then 5 ms of idleness ended the overload, and the window doubled until the primary had refused orders for 5 ms again. Simulated orders accepted per ms, and refused by the primary, of 1,100 on loopback and 2,000 at 3 ms:

| Cumulative | Loopback | 3 ms |
|---|---|---|
| The rule above | 655, 165 | 780, 160 |
| A full window ends the overload 8 times more slowly | 674, 139 | 835, 74 |
| The path counts as at least 3 ms | 721, 92 | 830, 74 |
| **The latency may raise the stated queue** (threefold here, twofold in the product) | 753, 51 | 820, 58 |
| Smoothing over 3 ms (not kept) | 758, 37 | 663, 58 |

When an overload ends, the window refuses another 2 to 17 ms of traffic.

Real processes, with nearly the final window: one partition, four gateways and 300 sessions on 16 CPUs, without feeds. Each row is one unchecked run of 5 or 6 s, while other work used the host.

| Offered per second | Took effect | Cancels' p99, ms |
|---|---|---|
| 1.2 million | 1.00 million | 14 |
| 3 million | 1.05 million | 46 |
| 400,000, beside one session's flood of 1.5 million | All but 0.03% of the others' | 7 |
| Half the surge, with 3% withheld | 0.035% busy | 12 |

Before the window was steadied, the same cluster had accepted 1.08 of 1.1 million, and 1.24 of 2.5 million with a cancels' p99 of 280 ms. The host's speed varied too much to compare those with the table.

## The gateway's own code

A request took 380 ns and its report 125 in a simulated gateway, and no method had a tenth of that. Patching the copy in the link's buffer instead of the window's, and checking the window once per read, gave 338.
Compiler boundaries as in [the matcher](apply-cost.md) gave 311. Larger inlining limits gave nothing. Without bounds checks it would be a quarter less, but members' input needs them.

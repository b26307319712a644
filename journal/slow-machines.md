# Slow machines

**Problem.** A primary that was stopped for 15 ms of every 30 kept its role beside two healthy backups, and 21% of the requests got `BUSY`; killing it cost 0.3%. A gateway in that state cost 13%.
On small virtual machines this is normal: the hypervisor takes up to a core from some of them, for minutes. [Architecture](../docs/architecture.md#slow-machines) has the rules that resulted.

## What to measure

| Option | Result |
|---|---|
| The heartbeats' smoothed round trip | Rejected on paper. The primary's links carry the entries and the link between the backups is empty, so in an overload every primary looks slow, and the role circles |
| The pauses that `RunningClock` records | Rejected on paper. A primary wakes every millisecond and sees all of its pauses, while a backup sleeps through most. Equal machines would differ by role |
| The sync time too | Left out. Two of three disks save an entry wherever the primary is, so no move avoids a slow one |
| **How late a 10 ms timer runs, less the loop's own work, plus the lowest round trip without its waits at either end** | The same for every role and load. It misses pauses that repeat exactly every 10 ms |

A replica takes its nearer peer, which is all that a primary waits for. A gateway takes the median over all replicas: the minimum would favor one that shares a replica's host, and a primary alone may itself be slow.

## When to move

Comparing two means fails under uniform noise, because one of three is always the unluckiest. So a node compares a lower bound of its own delay with an upper bound of the other's:

- The lower bound is the least of the last eight samples of 50 ms. If a quarter of the samples hold a pause by chance, eight in a row come once an hour.
- The upper bound includes the mean of the last 6 s, which in that case already forbids the move. It also includes the recent mean, or machines that all become slow together would look healthy to each other for seconds.

In simulated time, two minutes with 0, 3, 10 or 30% of every machine's time in random pauses of 5 to 15 ms cause no move, and neither does an overload. With one sample instead of eight, that test fails.

Eight samples were too slow for a network delay: with 20 ms added to the primary, 399 orders at 1,000/s were refused before the handover. The lowest of five round trips is steady, so three samples now suffice for that part, and fewer than 250 are refused.
Pauses keep eight samples. They cause few refusals, but half of the orders of those 0.4 s are slow, which shows in the p99 of any run shorter than 20 s.

**Wrong guess.** Moving the primary was not the end. Gateways returned to the reports of their preferred backup every 100 ms, because the slow machine is current between its pauses. A replica now states its delay in each probe reply.

## Small, lasting differences

On small machines, no primary had handed over in the first series. With a round trip of 3 ms, twice the other's delay plus 3 ms is 9 to 11 ms, which a machine that loses a quarter of its time does not reach.
The C skeleton had moved for a fifth.

| Change | Its own effect |
|---|---|
| Compare the means of 6 s, each moved by three standard errors towards the other, for a gain of a fifth plus 1 ms | In simulated time, one machine pauses for 25% of its time and all others for 3%. The share of orders that are refused or 3 ms late falls from 20-34% to 6-9%, after one move. Ten minutes at 0, 3, 10 or 30% on all machines cause none |
| A sample has the median of its round trips, not the lowest | Each end subtracts its longest possible wait, so the lowest was 0 whenever either had paused: a backup stated 0.5 ms on a path of 3 ms |
| A node that has given work away states the delay that it had with it, for four minutes | If the role makes any machine slow, it moves twice and then stays. On small machines, an idle gateway that had been slow under load took 79 sessions, and became the worst |
| Four samples suffice for an eightfold difference | A primary that is stopped for 15 ms of every 30 hands over within 0.35 s in simulated time, instead of 0.46 to 0.48 s in real runs |
| Gateways return to a backup's reports only if its typical delay is within that fifth | After the handover, 9% of the orders are late instead of 13%. **Failed** with the upper bound instead: one pause then kept all gateways on the other backup |

**Failed.** The small gain first applied to busy gateways too. On small machines, 77 sessions moved at 5.7 against 3.2 ms as a surge began, and went back 4 s later. It now applies only to idle ones.

Four later runs on small machines each had one to four moves for a slow machine.

## Gateways

The sessions go to one gateway, named in `MoveSession`. The receiver checks the request against its own current figures, and takes no other for 1.5 s, so two slow gateways cannot fill one spare.
A busy receiver is limited to 150,000 requests/s in total, and gives the sessions back: otherwise a quiet morning would leave two gateways' members on one for the surge.
**Failed.** The first version returned them only after 24 s. On small machines, a gateway at 8.8 ms against 2.6 gave 76 idle sessions to a busy one just before a surge. Sessions now share a gateway only while they trade, and go back as soon as it exceeds that rate.
An idle spare looks better than it will be under load, so accepting sessions also advances the receiver's own backoff.

A resent order never trades, so the library first awaits its answers in flight, up to their deadline. It keeps the old connection until the new login is accepted, so that cancel on disconnect does not start.
A FIX shard just reconnects, and its orders in flight get busy unless they were sequenced. A slow FIX gateway keeps its role, because a handover disconnects its members.

## A saturated gateway

**Problem.** In half the surge on small machines, two members' hosts had 48% and 35% refused for 28 s, while a gateway and the spare were idle. During the logins, a noisy gateway had sent its sessions to two others that were
empty only because their own members had yet to log in. They took themselves for spares, and never returned any. Nothing reacted to the saturation either, because the health measure leaves queueing out on purpose.

| Question | Options | Choice |
|---|---|---|
| What shows a saturation? | The loop's utilization; refusals; `OrderCredit` | The last two. A loop's batches shrink to fill its time. Four fifths of that run's refusals were the client's under a credit, and small sessions get no credit |
| Which sessions? | The largest; the smallest; the same share of each size | The last, since a small session costs more per request. The largest always stays |
| To whom? | The healthiest; the least loaded | The least loaded that is not saturated and has a third less, and a clearly slower one only last |
| Do they return? | After the surge; never | Never. The receiver sheds in turn if it must |

Only a configured spare now keeps a slow gateway's sessions unconditionally, and it is preferred to another empty gateway. The sessions of a killed gateway are still placed by their own lists, and are shed if that saturates one.

## Measured

`benchmarks/failover FAULT 20000 9` with one partition, two gateways and 40 sessions, on 16 CPUs with a load average above 40. One run each, checked; the times only show that the mechanism works.

| Fault | Moves | Busy |
|---|---|---|
| `slow-primary` | one handover: 6.7 ms against 0.5 | 0.11% |
| `slow-gateway` | one, of 20 sessions: 10.3 ms against 0.2 | 0.05% |

At 1.5 million messages/s on 32 cores (one run each, unchecked), the handover came 0.46 s after the first pause, and the move of 67 sessions to a spare 0.49 s. Those runs refused 5.7% and 4.5%,
and the others of that series on a quiet host 6 to 10%, as much before their faults as after, so they do not show the fault's own share.

Part of the gain over 21% and 13% is that of the [two order limits](two-order-limits.md).

With the rules for small differences, at 500,000 messages/s for 24 s on 16 CPUs, with a slow primary and then a slow gateway (unchecked, one run each):

| | Handover after | Sessions sent after | Refused within 0.7 s: primary, gateway | Whole run |
|---|---|---|---|---|
| Eight samples | 0.48 s | 0.48 s | 23,037, 19,734 | 1.0% busy |
| Four samples | 0.20 s | 0.24 s | 3,704, 7,647 | 0.20% busy; p99 15 ms, against about 6 in a second without a fault |

`wex chaos --scenario slow-links` at 40,000 messages/s on a quiet machine delays all of a node's output to other nodes by 20 ms, through the proxy. It checked clean. A second's p99 was 1.1 to 1.8 ms before.
With the primary delayed, 2,058 orders were refused in the first second, and the next four had 1.7 to 3.2 ms. With a gateway delayed, none was refused; the first second had 21 ms, and the next four 1.3 to 1.4.

Repeated with 17 s of each delay, on 16 CPUs of a shared host and with journals in memory: a second's p99 was 3.0 to 7.0 ms before. After the first second, which refused 2,872 and 134 orders, it was 1.8 to 8.4 ms with the primary delayed and
0.9 to 6.4 with a gateway. A run on the shared disk refused thousands of orders every few seconds, with or without a delay, and shows nothing.

Three minutes at 75,000 messages/s caused no move, and neither did 2.5 million/s on one partition and four gateways, before or after gateways began to shed sessions. One gateway with two spares at 600,000/s
gave half of its 300 sessions to one spare. It refused 22% in the first second and at most 0.3% in each later one, and the run checked clean.

The campaign has no handover of a primary that cannot read its files, and none of a FIX primary, whose links to the gateways are not proxied. Only simulated tests cover those.

# Gateways that are late on small machines

## Problem

Half the surge on small machines got 2.2 and 4.1% busy replies, where d7052dd got 0.33%. Waits in gateways' sockets were 60% of the counted refusals, on hosts that used two of four cores.
The [guess](full-scale.md#after-the-first-changes) was that the largest session's socket is never empty, and so its orders are dated too early. **That was a small part.**

## Reproducing it

Neither the simulator nor a proxy had these refusals. What did: real processes in network namespaces of one machine, joined by `tun` devices with a delay of 1 ms each way and forwarding threads on the gateway's two CPUs.
One gateway had 72 sessions and 200,000 messages/s, 120,000 of them from one. It refused nothing until each step of its loop was made twice as long.
Then its iterations were those of the worst real gateway: 4,200 a second, with a p50 of 29 µs and a p99 of 1.8 ms.

Temporary code recorded each read and write, and logged the last 9 ms at a refusal. Variants alternated every 100 or 200 ms in all processes. Refusals come in a few episodes, so the measure is the share of orders that were charged 2 ms or more at the gateway.

## What the traces showed

- **The host is half idle, but the loop is not.** On small machines, of each 200 ms it read members for 58 to 75, read reports for 21 to 25, wrote for 57, and polled or slept for 40 to 60.
  That includes 33 to 41 ms in which the tunnel had preempted it, 4,300 times a second. It made 26,000 to 36,000 reads and 30,000 writes a second for 190,000 messages.
- An episode begins when reports and orders arrive in a burst. A few iterations then take 2 to 3 ms, and quiet sessions' orders are refused too.
- **Such an iteration counted twice.** Input is dated from the previous poll, so the last socket is charged two iterations. The only other bound was the order's send time, which includes up to 3.3 ms of the member's own batching.
- LZ4 was a fifth of the loop's work in the reproduction. One write to the largest session took 0.3 to 0.7 ms.
- With 60 sessions due, an iteration wrote at least 14 of them, by a rule meant for thousands.
- On the largest session's host, half of the refusals were the client library's, under an `OrderCredit` that those waits had started.

## Options

Orders charged 2 ms or more, in percent. The small machines had 600 sessions. Their column is three gateways' mean, from about 18 periods each; the fourth had lost a core.

| Variant | Reproduction | Small machines | Kept |
|---|---|---|---|
| As it was | 10.8 | 23 | |
| Dating a backlog by its unread length; shorter intervals for large batches | 12.5 | 20 | The first |
| Those, and no compression in a late iteration | 2.4 | | Yes |
| **Those, and no minimum of writes below 128 due sessions** | 1.0 | 15 | Yes |
| The same without any compression | | 14 | No: [bandwidth can be the limit](write-pacing.md) |
| The same with a queue of readable sockets, 0.2 ms of them per iteration | 4.2 | 19 | No |
| The same with reports read in slices | 6.3 | 11 | No: [not repeated](#a-second-series) |

The queue of readable sockets was meant to end the double count by polling more often. But each short iteration also writes, so a round of all sockets got longer, and a queued socket's input all counts as its oldest.
With 10,000 sessions it made six times the refusals. Only with 3% of the CPU time withheld from the surge on 32 cores did it help, in two runs: a quarter and a ninth of the refusals in gateways' sockets.

So the client library states the time instead. `WriteTime` precedes each batch, and is completed at the write. An order's charge is then its real wait plus the network's jitter.
Its deadline still counts from its send time, and a batch behind a full socket gets no later time. Without it, 1.9 times as many orders were charged 2 ms in the reproduction.

The unread length bounds an arrival only while the receive buffer cannot have been full. Otherwise a flood would wait at its sender, uncounted.

## A second series

Eight switches were drawn at random every 100 ms, on top of the kept changes, and their effects estimated by regression from 260 to 297 periods per gateway. Those small machines lost 0.7 to 2.3 cores, and
25 to 37% of the orders were charged 2 ms or more. A cell is the change in percentage points, at each of four gateways; its standard error is 2.2.

| Switch | Change | Kept |
|---|---|---|
| Ignoring `WriteTime` | -2.1, +6.4, +8.1, +1.8 | `WriteTime` is |
| Half the time slice for writes | -2.7, -5.5, -3.7, -1.6 | No: it moves the queue to the answers, which is [bug 415](bugs/415-late-acknowledgements-in-an-overload.md) |
| Reports read in slices | +3.0, -2.5, +1.8, +0.5 | No |
| Read slices of 0.6 ms | -0.1, +1.0, -0.2, +0.4 | No |
| Shorter intervals for large batches | -1.0, +2.7, +0.3, +3.4 | No |
| No sleeps between batches | +0.4, +3.7, -1.3, -0.2 | No |
| The kernel's default time slice | +0.2, -4.9, 0.0, +1.4 | No |
| A larger weight of the round trip in the flush interval | -1.9, -1.5, -0.9, -0.1, and no fewer reads or writes | No |

## What stands in the way

**The regression is not shown to be gone.** On those machines, with 600 sessions on four gateways, one unchecked run of the kept changes got 17.6% busy replies and the next, of d7052dd, 10.3%. Their worst gateways had lost 2.1 and 1.1 cores.
The machines of the first comparison, which were quiet, were not available again.

The median gateway still sent 56,000 packets/s against 41,000, and a member's host 49,000 against 33,000. The last switch above had no effect, which points to the flush policy's limit of 3.3 ms: with 150 sessions it allows up to 45,000 writes a second,
where d7052dd's budget allowed 25,000 however long the interval got. A limit of 6 ms would save about a fifth of the socket calls by calculation. It was not built, because a member would then see more than 5 ms added under load.
The other remedy is fewer sessions per gateway.

Many sessions on 32 cores are limited by the same calls. These are two unchecked runs each, before `WriteTime`, in the periods of the variant named:

| | Per gateway: reads and writes a second; their share of its time | Refused in sockets, %: as it was | With the kept changes |
|---|---|---|---|
| 10,000 sessions, 2 gateways, 150,000/s | 48,000 and 37,000; 36 and 41% | 4.3, 3.1 | 4.7, 2.1 |
| 2,400 sessions, 6 gateways, the surge | 31,000 and 36,000; 32 and 40% | 2.9, 1.5 | 2.0, 5.3 |

The generator's threads used their whole cores too. A write per message cannot be combined with another, so these loads need more gateways.

# Telling an overload from a backlog

## Problem

With 3% of the CPU time withheld, the surge refused about 1% of its requests. A diagnostic build with a queue limit of 29 ms refused none, and its cancels were [no slower](surge-time.md).

## How many refusals the limit needs

That build, without a window, counted the orders that the primary would have charged over 5 ms. Runs had 3% withheld. The real ones are half the surge for 20 s, one unchecked run each.

| Percent of the requests | Refused | Over 5 ms in the diagnostic build | Of those, before the matcher |
|---|---|---|---|
| Real processes | 0.87 | 0.24 | 0.11 |
| Simulated, 650 orders/ms, two seeds | 0.80, 0.05 | 0.88, 0.13 | |
| Simulated, 500 orders/ms | 0.13 | 0.07 | |

**So no controller reaches 0.1% at these speeds.** A pause of the primary, or a late sync, of P ms leaves the matcher 0.55 P of work. Orders that arrive behind it really wait, and are refused from about P = 10.
The rest wait in a gateway that drains a burst. Only faster nodes remove either.

Traces of the primary and the gateways, at steps of 0.5 ms, showed what the controller added:

| Episode | Cause |
|---|---|
| A sync is 8 ms late. The primary holds orders, and goes on holding for 5 ms while the matcher works. With 55 µs of that work left, it refuses all 2,400 | The hold lasted until the late entries were *matched*, and became a refusal when the oldest had waited 5 ms |
| The matcher idles while the held orders are saved. Then their burst starts a second hold | The same |
| One gateway refuses 1,500 orders in 20 ms, while the matcher's queue is under 1.6 ms | Its window had closed. Late cancels, and the gateway's own waits, counted as the partition's queue |
| Simulated: only the members pause, and 0.1% are refused | Without a pause that the gateway had seen in 2 s, any queue of 1.5 ms was an overload |

The first guess, that orders which wait for a sync fill the window, was wrong: the window is unlimited until it has seen a queue.

## Decision

- The primary holds orders only while a *save* is overdue or the matcher is paused. The matcher's queue counts toward each order's own wait, and nothing else refuses for it.
  So the wait behind the late entries, which the hold used to hide, now counts.
- From 4 ms of that queue, the gateways stop forwarding, and refuse what has waited 1 ms. That is cheaper than a refusal by the primary, which takes the matcher's time too.
- An overload begins at the first queue after the gateway's load has *risen*. A pause anywhere leaves the mean load as it was, and a member's burst only makes up for its silence.
- Otherwise it begins after 15 ms net near the limit. For 100 ms the target queue is then 2.5 ms instead of 1.5, unless the primary refuses orders.
- It ends when the window has had room for over a quarter of the time. For the next 100 ms, 3 ms near the limit restart it.

## Gain

`benchmarks/surge-costs 1500000 20` on 32 cores with 3% withheld, alternated and unchecked. d2780b97 lacks only the faster restart.

| | Steal, cores | Busy, % | p50, ms | Cancels' p99, ms | Thousands refused for a window or a stall |
|---|---|---|---|---|---|
| 5cac8946 | 0.82, 0.26, 0.10 | 1.92, 0.48, 0.59 | 4.7, 3.1, 3.1 | 27, 17, 18 | 105, 13, 2.2 |
| d2780b97 | 0.23, 0.01, 0.03 | 0.71, 0.38, 0.34 | 3.3, 2.5, 2.6 | 18, 16, 16 | 2.6, 1.6, 0.3 |

The second build had less steal in each pair, so the totals overstate its gain. **The goal of 0.1% is missed.** Of the remaining counted refusals, 55% waited in a gateway's socket, 20% before the primary, 16% in the primary's socket and 8% for the matcher.
A first version, with one target and without the primary's refusals as a sign, gained nothing on a contended host: 3.3, 3.6 and 0.7% against 5.4, 2.7 and 1.6%.

Simulated with three gateways on short links, at 2,200 orders/ms: 829 instead of 697 accepted per ms. The added delay at p99 fell from 14.5 to 7.2 ms in the first 100 ms, and from 11.8 to 6.7 later.

Real overloads of one partition with 300 sessions, on a contended host. Each figure is one unchecked run of 5 s. The generator was up to 3 s late, so the latencies say little.

| Offered per second | Measure | 5cac8946 | d2780b97 | With the faster restart |
|---|---|---|---|---|
| 1.4 million | Took effect, millions a second | 1.19, 0.84 | 1.23, 0.93 | 0.86 |
| 4 million | The same | 1.24, 0.92 | 1.21, 1.03 | 0.94 |
| | Cancels' p99, s | 0.95, 3.1 | 0.39, 1.1 | 2.9 |
| 400,000, and a flood of 1.5 million | Thousands that the primary refused for its socket or before it | 430, 762 | 1,518, 847 | 286 |

So an overload keeps the throughput of a load just above the capacity, but **a cancels' p99 of 50 ms is not shown, nor that a flood spares the others.** Where the generator nearly kept up, the others' rate fell short by 0.6 to 0.8%, before and after these changes.
Sessions get equal shares of a window, so a large session whose cancels alone exceed its share queues them. The gateways' shares converge slowly too: 130 to 390 inputs per ms were seen side by side.

## What failed

Simulated with three gateways, in percent busy. "Noisy" is 3% withheld at 650 orders/ms; "small machines" lose a quarter of their time, at 375.

| Variant | Noisy | Small machines | Remark |
|---|---|---|---|
| Before | 0.80, 0.05, 0.74, 0.31 | 0.02, 0.04 | |
| Only the primary's hold | 0.61, 0.06, 0.78, 0.23 | 0.02, 0.04 | |
| **No pause rules: the queue counts net of the answers that are missing against their mean rate** | 0.84, 0.33, 1.16, 0.65 | 11, 12 | Ordinary jitter looks like a queue |
| The rise of the load, or 15 ms | 0.61, 0.06, 0.67, 0.24 | 0.02, 0.04 | Kept |

- **Credits from the matcher's backlog alone** were not built beyond the third row. A sequencer, a link or the reports' path can be the bottleneck too, so they would need the window beside them.
- **The stated queue alone misses overloads.** It is the wait of a link's newest order, and the primary refuses the oldest. At 850 orders/ms it refused 27 to 36% for long periods, against 17%. So its refusals remain a sign.
- **A false overload must end quickly.** With one forced every 100 ms on small machines, ending it after 10 ms without a queue refused 21%, and ending it by the window's room 2.9%.
- **It must also restart quickly.** In a flood, many overloads lasted only 20 ms, and before each the primary refused orders for 15 ms. The faster restart took the simulated refusals at 850 orders/ms from 24 to 17%, and changed nothing at 780.
- **A gateway that limits alone is starved.** In the full surge on a contended host, some ran at half their load for 200 to 450 ms, because the others kept a queue of 2 ms. Hence the higher target.
  Using it after every pause lowered the accepted orders of a lasting overload by up to 40%.

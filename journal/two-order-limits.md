# A queue limit and a deadline

## Problem

[One limit](order-age.md) of 5 ms covered an order's whole wait, less estimates of the wire and of syncs. It was wrong both ways. A shared machine loses a core for 5 to 15 ms many times a minute, which refused
1.4 to 2.9% of a surge on half-idle machines. And each estimate hid some real wait: bugs [8](bugs/008-fix-resend-age.md), [359](bugs/359-stale-path-delay.md) and [404](bugs/404-backdated-entry.md).

## Choices

| Question | Options | Choice |
|---|---|---|
| What is a pause? | An iteration over 1 ms; a step between two clock readings over 1 ms | A step. A saturated gateway's iteration of 10 ms is a real queue, and consists of many short steps |
| How is a wait stored? | A second timestamp beside each monotonic one; the last 16 pauses | The pauses. Every time stays monotonic, and without a pause since it, a wait is one subtraction |
| What does `queuedUs` say past the deadline? | A reason code; the delay beyond the allowance | The latter. One comparison decides, an allowance of 0 gives the earlier meaning, and the journal needs no field |
| How does the deadline travel? | One per batch, rounded down; one per order | Per order: 8 bytes on two links, and 0 in the journal. Sessions' deadlines interleave, so batches would be tiny |
| When is an order judged? | When read; when its entry is sealed | When sealed. The inputs were copied once anyway |
| How does a session ask for less? | A field of the login; an earlier deadline | An earlier deadline, which needs no state. A FIX session cannot ask |
| The library's offset | A lower bound plus the lowest round trip; the lowest recent difference between arrival and send time | The latter, which is the same sum per sample. A cold client that reads its first reply late then does not expire its first orders |

## Wrong guesses

- **The window alone does not keep a queue out of the primary's socket.** Once a gateway forwarded until the deadline, a simulated slow sequencer accepted orders 23 ms late, behind full socket buffers. Now answers that keep
  arriving 5 ms late close the window, and only silence is taken for a pause. A `RunningClock` whose steps are the answers tells them apart.
- **A gateway's wait does not end when it appends an input.** The rest of a long iteration is a queue too, so `InputTime` is completed at the write.
- **The simulator sent a process's writes before their CPU time had passed.** A peer's clock then seemed ahead, and one expected failure of bug 359 could never have passed.
- **The backlog's whole age must not be added to each order's wait.** Only the matcher's part is; see below.

## What a slow save should count as

Surges of 1.5 million messages/s for 16 s on 32 cores, one unchecked run each. The host was contended: the CPUs waited 21 to 85 s per run.

| A primary's oldest unmatched entry | Busy | With 3% of the CPU time withheld | Largest causes, without that |
|---|---|---|---|
| Counts toward each order's 5 ms, and stops admission at 5 ms | 39% | 34% | Held in that stop, 2.5 million; the backlog, 1.6 million |
| The same once it is saved; until then only the deadline limits it | 9.3% | 16% | A full window, 0.57 million; the matcher, 0.48 million |
| As the previous row, with a fixed credit of 12,000/ms | 2.4% | 6.8% | The matcher, 0.39 million |

So late saves and the credit's feedback cause most refusals, and the deadline few. The product is between the first two rows: only the matcher's part counts toward an order's wait, but any entry that is 5 ms late
stops admission. The second row would let 30 ms of orders wait out a [stall](bugs/010-orders-in-a-stall.md), and let a disk that is too slow hold a queue of that length. To try it, make `BacklogMonitor.isStalled` compare `getMatcherDelayNs` with
the queue limit, and the entry's age with the deadline.

## Overload, seen by members

Simulated, with a capacity of 1,000 orders/ms at one bottleneck, four sessions, and loads of 1.2, 2 and 10 times that. These are the p99s of accepted orders above those of the idle exchange, in ms.

| Bottleneck | Sequenced | Acknowledged | Accepted of 100,000 possible |
|---|---|---|---|
| Gateway | 4.7, 4.8, 4.8 | 8.2, 8.0, 7.8 | 111,000; 38,000; 8,000 |
| Sequencer | 4.8, 4.7, 4.7 | 6.9, 6.8, 5.6 | 70,000; 75,000; 57,000 |
| Matcher | 2.6, 3.4, 3.7 | 6.6, 7.3, 9.6 | 107,000; 98,000; 97,000 |

The acknowledgements are [bug 415](bugs/415-late-acknowledgements-in-an-overload.md). With 20 sessions, a saturated gateway's orders were sequenced up to 6.2 ms later. The simulator makes all reads of an iteration at its start, while the
process's clock advances, so a socket can seem empty too late. That may explain it; it was not measured on real processes.

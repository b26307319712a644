# A primary sequences before it matches

**Problem.** Backups send the reports, yet the primary admitted orders by its own matcher, and matched up to 32 KiB between two reads of its sockets. After a pause, its backlog drained at the speed of sequencing *and* matching,
1.1 to 1.3 µs per order, while the backups needed 0.75. In half the surge, a primary was 96% busy: 57% applying, 26% sequencing and 15% system calls.

## Decision

- A backup's acknowledgement states its applied position. The primary measures the matcher's queue at the **fastest replica**, since gateways take their reports from one that is ahead.
- While an iteration leaves input unread, the primary applies nothing. Otherwise it applies an eighth of its backlog, at least one slice, which gives the shortest iterations that keep up.
- It may lag the fastest backup by 256 KiB, half of what a serving backup may lag. Beyond that, its own matcher limits admission again.
- None of this holds while a gateway takes reports from the primary, or while a mass cancel or an auction waits for the primary's next step. A FIX shard's primary always has consumers.

## Gain

Simulated: one gateway at 600 orders/ms, matchers at half of their capacity, and for each paused node 20 pauses a second of 3 ms on average. `BUSY` in percent:

| Cumulative | Primary paused | Gateway paused | These and both backups |
|---|---|---|---|
| Before | 3.4 | 0.6 | 7.5 |
| Admission by the fastest replica | 3.4 | 0.4 | 7.3 |
| **Sequencing first** | **0** | **0** | **0.2** |
| That, with a lag of at most 112 KiB | 0 | 0 | 1.4 |

In half the surge with 3% of the CPU time withheld, switched within one run, admission by the fastest replica alone took the refusals from 4.4 to 1.1%. In the full surge, both changes gained nothing (14% either way) as long as the primaries
were saturated on average and [the disk](disk-bottleneck.md) was too.

## Wrong guesses

- **The lag was thought to be the gain.** In simulation it was the order of the work: the queue only moved into the primary's sockets.
- **A primary that applies nothing acknowledged nothing,** so gateways did not learn of the queue in its sockets, and a threefold overload executed 27% of the capacity. A lagging primary now repeats its acknowledgement every 2 ms.

## Predicting the wait

The oldest entry's age shows the start of an overload too late ([bug 415](bugs/415-late-acknowledgements-in-an-overload.md)). Two predictions were built, as the unmatched bytes times the matcher's recent cost per byte.
The figures are the added delay of acknowledgements at p99, in ms, and the last column of the table above. The window changed between the two pairs.

| Admission by | At 3 times the capacity | 5 | 7 | 10 | `BUSY` with pauses, % |
|---|---|---|---|---|---|
| The age | 7.4 | | | 5.5 | 0.2 |
| The prediction | 4.8 | | | 5.1 | 5.9 |
| The age | 4.8 | 8.6 | 9.5 | 6.7 | 1.9 |
| The prediction, less what the matcher has fallen short of its recent rate, which is the backlog of any pause | 4.8 | 6.5 | 4.9 | 6.7 | 0.1 |

The first refuses the backlog of pauses. The second does not (single runs differ by that much), but needs 2 ms of backlog to learn the cost, and by then the late orders are in the journal. Neither was kept; the second is in the commit "Try admission by the matcher's predicted wait".
A prediction goes only to the gateways' windows, where it took 0.3 to 0.7 ms off that start at loads of 1.8 to 2.3 and 10, and nothing at 3.

## The cost of sequencing

The limits are now applied to a byte array, a wait is measured once per read, and the compiler's inlining has boundaries. In two clusters that ran side by side, receiving, limiting and packing fell from 60 to 51% of the time of applying.
Packing is a third of what remains. Packing at the gateways was not built: they have less time to spare, and the primary would still have to check each order.

In the full surge, applying an eighth of the backlog instead of at least 8 KiB shortened the primary's iterations from 0.70 to 0.43 ms and from 0.47 to 0.34, and the p50 by 0.5 and 0.3 ms, switched within two runs.

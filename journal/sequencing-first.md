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
- **Admission by the predicted wait** (unmatched bytes times the matcher's recent speed) bounds the start of a threefold overload at 4.8 ms instead of 7.4. It also refuses the backlog of pauses: 5.9% instead of 0.2 in the table's last column.
  So the prediction only goes to the gateways' windows, where it took 0.3 to 0.7 ms off that start at loads of 1.8 to 2.3 and 10, and nothing at 3.

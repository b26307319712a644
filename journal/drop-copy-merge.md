# Merging a drop copy's streams

## The problem

Replicas store and replay each session's reports separately. A drop copy must get each symbol's events in order, and each session's reports without a gap. The first merge held 256 reports per stream,
visited every stream for each replayed report, and held all reports of one timestamp. So it failed for thousands of sessions ([843](bugs/843-drop-copy-of-many-sessions.md)) and after a large
recovery ([849](bugs/849-drop-copy-after-a-large-recovery.md)). Its order of held events was not total either ([740](bugs/740-drop-copy-auction-order.md)).

## Reports of one timestamp

No field orders two sessions' reports of one timestamp in different symbols. So any later report of that timestamp in another stream may be an event that must go first, and a gateway alone cannot bound its memory.
These options were compared by reading; only the last was built.

| Option | Why not |
|---|---|
| Read ahead, and keep only each stream's next event per symbol | Memory grows with streams times symbols, and each consumed run needs another scan |
| Order by the blocks' positions in the output log | Needs 128 reports per stream: 500 MB for 20,000 streams |
| Store an ordinal with each report | Changes the output log, and costs every report bytes and time |
| Let a recovery cancel in steps | Covers only that source of large entries, and changes what feeds show after a restore |
| Start a clock step after every 65,536 reports of an entry (chosen) | It reuses the message and the snapshot section that order reports across a backward step of the clock. Ordinary entries have none |

## The merge

Lagging streams are sorted by the time that they have reached, ready streams by their first report, and held events by symbol, time and sequence. So a report costs a few logarithmic steps.

A login's streams are guaranteed 8,192 reports together, and at least 4 each. Beyond that, a stream that stalls the merge doubles its window, up to an eighth of what the gateway's budget has left.
The budget counts held reports. Reserving capacity instead would let thousands of sparse streams starve the one that is busy.

Batches can now be smaller than a block, so a replica sends exactly the number asked for and paces by reports. It still keeps the unsent blocks of each replaying session, up to 4,096 compressed reports.

## Measurements

One run each, on a shared machine. The first column is from the runs that found the bugs.

| Replay | Before | After |
|---|---|---|
| 1,350,000 reports of 4,500 sessions | evicted before the first report | 17 s |
| 1,350,000 reports of 4 among 2,000 sessions | 50 s or more | 4 s |
| 750,000 reports of 2,500 sessions in 2 partitions | 448 reports in 45 s | 6 s |
| 3,000,000 cancellations of one recovery | evicted | 15 s |

The first is four times slower than the second, in which batches are large. During it, another member's cancels took 4 ms at the median and up to 371 ms.

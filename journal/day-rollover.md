# Changing the trading day

## Two replicas open the day

Every day began with a cold election, which needs all three votes, so one dead machine kept a partition closed. Recovery exists because a replica may have
forgotten a vote or an entry. A process that moves from one day to the next has forgotten nothing, and no earlier process can have voted on the new day:
this one recovered on the old day, from two peers that were still on it.

| Option | Result |
|---|---|
| Write "recovered" into the new directory | A restored or emptied disk would make the same claim later |
| Let any two empty replicas elect a primary | Two emptied disks would erase a day |
| Pass the fact in memory, from one day's replica object to the next | Chosen |

It holds only for a later day, the same set and index, and the same generation. Without the last, a paused process whose machine was replaced at the same
address would read the new generation from the cluster file and count as recovered.

## Moving yesterday aside

The old code moved file by file. Across devices that is a copy and a deletion without a sync, and a second move of the same day, after a restore,
failed on existing names at every start.

| Option | Result |
|---|---|
| Rename the directory | Impossible for a mount point |
| Rename each file | A crash splits the day between two directories, and a restart must know which target was in use |
| Keep earlier days inside the node's directory | No copy, but emptying a replica's directory would delete them. Kept only as the fallback for a full data root |
| Link or copy everything, publish it by one rename, then delete | Chosen. The source is whole until the copy is durable |

A crash between the rename and the marker file leaves a second copy. Avoiding that needs state in the marker, and hard links cost no space.
The tests cut the power before each of the first 149 system calls of a start, with links and with copies.

## Correcting a date

Members' retries and positions name their day by its date, so a date with orders is never used again; the cluster file records the last one. Any later
date may follow a day without orders. Symbol sequences cannot tell whether a day had orders, because a halt or a close is an event too, so a day without
trades is replayed. A corrected date can come round again, and the later counter then takes the name `data/DAY/NODE`.

# Histories

**Problem.** A replica set that is restored from a backup looks like one that has restarted. Epoch numbers, positions, report numbers and match IDs are then used
again. Six open bugs (341, 344, 356, 362, 364, 393) came from guessing afterwards where that happened: by inodes, by the times of cold starts, by the checksum of one epoch,
and by replaying a report to compare its timestamp.

**Choice.** Name the one event that can lose entries. Each cold election draws an ID, and a position carries the IDs before it. The election's nonce serves as
the ID, so no message is added. [Replication](../docs/replication.md#histories) has the rules.

## A member's position

| Option | Result |
|---|---|
| The last history's ID | Detects a fork, but cannot locate it after two cold starts |
| The chain, and each stream's length at each cold election | Not exact. A backup can hold a primary's unsaved entries, which its successor replaced within the same history. The restored set keeps them, so the member's reports differ before the next history starts |
| **A segment per history, and per epoch in which the stream has reports** | Exact, by the log matching argument. Half of the backups in `RestoreScenario` have such entries |

A replica records a segment with the session's first report in an epoch, at the cost of one bit test per report. Recording at the epoch's start would have been work per session in each failover.
A member gets the whole list in one message, because a list cut short by a disconnection would show a fork where there is none. For the same reason the notice precedes `StreamOpened`.

A client that sends only a number is taken to have read nothing since its account's last login, so a connection that outlasts a cold election journals its login again.
Disconnecting it would have been simpler, but would fire cancel on disconnect for members who did nothing wrong. Such a client is rejected rather than notified: a rejection has no effect and so repeats, whereas a lost notice would not.

A FIX shard cannot take a notice followed by reused numbers, since an ExecID is made of the report's number. It halts the partition, and the recovery cuts at the fork.

## ID ranges

| Origin of the range | Result |
|---|---|
| 1970 | 18 digits, which JSON readers round |
| The day's first entry | Shortest, but a snapshot of an earlier release does not have that time |
| **Seven days before the trading date, modulo 25 days, at 4 IDs per µs** | Below 2^53, and a function of the entry's timestamp alone |

It assumes that the clock was not ahead at an earlier cold election of the day, and that a partition averages under 4 million orders a second. A day's first history starts at 1.

`RestoreScenario` found one exception. If a backup holds entries that were never saved, and that a failover replaced, the restore matches them before its history starts, with the IDs of their
replacements. Moving the range at the last saved entry would change IDs that may have been reported. So the successor skips IDs ([bug 1063](bugs/1063-discarded-entries-share-ids.md)):

| At a failover | Result |
|---|---|
| Move to the clock's range | One primary with a fast clock would spoil the day's later ranges |
| Skip a constant | The discarded entries can include their own primary's skip, and then both arrive at the same ID |
| **Skip 10 million for each epoch of the day, but not past the clock's range** | Chosen. A day's first history is seven days below that range, so no clock matters. In a later one, the skip is at least 4 for each µs since the last ID |

## What an election refuses

A voter records the new ID and the one before it. With the new one alone, two elections that fail in a row would leave the best journal's history unknown to both peers.
A day's first history needs only two votes, so it is exempt while no peer has saved anything.

The refusal costs availability in one case that used to resume: one intact journal, beside two peers that have both lost the last history. That is two faults, and the same files as a clone's.

## Deleted

`cold-starts`, `earlier-saved-end`, the timestamp comparison with its 32 replays, the epoch checksums of consumers, and the election's test for copied directories.
The truncation guard keeps the epoch checksums, since it must also judge data without histories.

# Handover, drain and restart

## Handover

**Problem.** A primary that stopped on SIGTERM looked like a crashed one: the backups noticed the closed socket and ran a pre-vote
and a vote. Killed primaries cost 31-58 ms, and gateways hold an order for only 5 ms.

**Options.**

1. Raft's transfer: stop taking inputs, wait for the backup, tell it to start an election. Rejected on paper: the wait and the vote are
   two round trips without a primary.
2. The primary keeps sequencing until a backup has acknowledged a fresh entry. It then adopts the next epoch and sends its vote unasked,
   behind its last entry. The successor does the journal comparison. This is an ordinary election by two of three, so the safety
   argument is unchanged: the vote is stored before it is sent, and a restarted voter's connection is replaced.
3. The same, and the vote also serves as the old primary's follow request.

100 handovers each in the simulator, with an order every 100 µs and the same latency on all links:

| Round trip | Option 2: gap p50 / max, ms | Handovers with a `BUSY` | Option 3: gap p50 / max, ms | Handovers with a `BUSY` |
|---|---|---|---|---|
| 0.2 ms | 0.60 / 0.99 | 0 | 0.54 / 0.74 | 0 |
| 1 ms | 2.5 / 3.7 | 0 | 2.5 / 3.7 | 0 |
| 2 ms | 5.3 / 7.6 | 28 | 5.0 / 6.5 | 0 |

Option 3 was expected to cut the gap by a round trip. It barely did. Its gain is in the time for which gateways know of no primary.

Keeping gateways ignorant of the step-down would also avoid `BUSY`, since forwarded inputs are resent rather than refused. That
hides queueing from the 5 ms rule, so it was not built.

On real processes, with `benchmarks/failover FAULT 50000 8` (one partition, two gateways, 20 sessions), alternating. The 14 unpinned
CPUs were shared with other work, at a load average of 50-80, so these show the order of the faults and not whether 5 ms is met.

| `FAULT` | Longest gap, ms | `BUSY` replies | The run's p99, ms |
|---|---|---|---|
| `kill-primary` | 111, 114, 86 | 511, 400, 431 | 73, 91, 46 |
| `stop-primary` | 20, 16, 25 | 0, 22, 321 | 27, 12, 26 |
| `handover-primary` | 13, 21, 14 | 50, 0, 249 | 10, 13, 13 |

**Two gaps in the first version,** found by reading. Two draining replicas would have handed over to each other without end, so a
replica now announces its drain. And in a rolling restart, the backup that had just returned could be chosen before the gateways'
reconnection backoff had brought them back to it, so it must have been connected for 500 ms.

## Drain

Clients already fail over without loss, so a drain is only a closed listener and paced disconnections. A message that asks clients to
move would have needed new clients. There is no command that undoes a drain: a restart does, and is what usually follows.

## Restart

A node exits with status 75 and leaves the start to its supervisor. A node that spawned its own successor would have passed on its
pinned CPU affinity, and would have escaped systemd. Only nodes of `wex cluster start` have no supervisor; they say so, and the command starts them.

## A new address

Five kinds of link name a replica or a parent. Instead of teaching each about changes, the event loop has one table of moved endpoints
that every outgoing connection passes through.

# Runs on separate machines

The problem: every earlier test shared one kernel. A killed process closes its sockets and keeps its page cache, so those tests
say little about a machine that goes silent or loses power.

## Setup

Each machine is a 4-core VM with JDK 17. Traffic passes through user-space tunnels that use the VMs' cores; the least round
trip is about 3 ms, and processors can differ by a factor of two. The latencies below mostly measure that network.

| Layout | Exchange | Load hosts | Subscribers |
|---|---|---|---|
| A | 8 machines: 2 partitions, 2 gateways. Each replica shares its machine with a publisher or a relay | 2 | 200 |
| B | 6 machines: 1 partition, 2 gateways, and one machine for both publishers and both relays | 1 | 100 |

Every run used `wex load --profile steady` with 600 sessions and 4,000 symbols on a new cluster, and was checked by digests
against all journals. Each ran once, and all are listed. A percentile of ∞ falls among the requests that got `busy` or
`unavailable`. Elections exclude the cold election at the start.

## The first commit that did the whole job: abf3561

| Run | Requests | Result |
|---|---|---|
| `./wex demo` in a fresh clone, on 32 cores at a load average of 93 | 2,477,201 | clean; gap 117 ms |
| That clone's build under `taskset -c 0,1`, on a VM | 154,708 | clean; gap 219 ms |
| Nasdaq's order flow, on one machine | 161,967 | clean; 5,874 of 5,978 executions reproduced |
| Runs 1 and 2 below | | clean |

## One machine at a time

| Run | Fault | Commit | Layout | Rate | Requests | Busy | Gap ms | p50 / p99 / p99.9 ms | Elections | Check |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `kill -9` of a primary, then of a gateway | abf3561 | A | 150,000 | 8,999,593 | 0.007% | 179 | 15 / 169 / 361 | 1 | clean |
| 2 | Power loss on the primary | abf3561 | B | 150,000 | 8,998,441 | 0.68% | 25 | 76 / 4,960 / ∞ | 1 | clean |
| 3 | Two backups paused, 5 s and 1 s | ca98d61 | A | 100,000 | 4,002,641 | 0 | 40 | 12 / 34 / 52 | 0 | clean |
| 4 | Two primaries paused, 5 s and 1 s | ca98d61 | A | 100,000 | 3,997,027 | 0.08% | 128 | 15 / 45 / 211 | 2, and 1 later | clean |
| 5 | Packets from the primary dropped for 8 s | ca98d61 | B | 50,000 | 2,001,767 | 0.05% | 94 | 8 / 21 / 139 | 1 | clean |
| 6 | Packets to a primary dropped for 8 s | 531d9a9 | A | 100,000 | 4,002,750 | 0.02% | 328 | 14 / 85 / 294 | 1 | clean |
| 7 | The primary destroyed and replaced | 246022d | B | 50,000 | 5,496,585 | 0.02% | 118 | 11 / 26 / 214 | 1, and 1 later | clean |
| 8 | Power loss on two primaries, the second without TCP resets | 246022d | A | 100,000 | 6,002,355 | 0.02% | 132 | 11 / 34 / 109 | 2 | **2 `FEED_CATCH_UP`** |
| 9 | Run 8 after the fix, with the same seed and schedule | fix | A | 100,000 | 6,000,418 | 0.03% | 132 | 18 / 154 / 225 | 2 | clean |

"fix" is 235aa7b with the change that became 95d419b. No fault caused more than one election.

Run 3 was meant for the primaries. The assumption was that replica 0 wins the cold election, but replica 1 had won both.

In run 7 only the new machine's cluster file had `generation = 2`. It copied 225 MB of journal and recovered in 6.9 s under
load. After the load the primary was killed, and the new machine won that election.

### Run 8: a relay took too long to leave a dead publisher

The primary's machine also ran the active publisher. A subscriber resumed reading at the moment of the power loss, and was
current after 1,072 ms. The relays' logs show no reset: they detected the silence after 750 ms and had the standby 200 ms
later, which is the bound of their random delay. The subscriber's conflation interval came on top. The existing simulated test
allowed 1,100 ms and used an interval of 20 ms, so it passed.

| Option | Longest delay before the subscriber's interval | Decision |
|---|---|---|
| No random delay for relays | about 770 ms | Not built: too little margin |
| Faster heartbeats on every feed connection | any | Not built: edge relays would pay for each subscriber |
| Parents send child relays a status every 100 ms, and relays time out at 500 ms | about 720 ms | Chosen |

A new simulated test fails without the change. In run 9 the relays had the standby at most 0.8 s after a fault command began,
against 0.95 to 1 s in run 8. That run alone proves little, because a violation needs a subscriber to resume just after the
fault. A subscriber whose own relay goes silent still needs up to 970 ms and a login; no run here covers that.

## Power loss on a whole replica set

| Run | Machines | `sync_before_ack` | Commit | Layout | Rate | Requests | Busy | Gap ms | p50 ms | Elections | `FEED_CATCH_UP` |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 10 | all six | true | ca98d61 | B | 50,000 | 2,000,219 | 10.8% | 6,827 | 13 | 1 | 81 |
| 11 | three replicas | true | 531d9a9 | B | 50,000 | 1,999,244 | 16.1% | 8,415 | 11 | 1 | 34 |
| 12 | three replicas | true | 0c6ac58 | B | 50,000 | 1,999,734 | 14.6% | 7,713 | 15 | 1 | 2 |
| 13 | all six, disks at 50 IOPS | true | fix | B | 20,000 | 698,106 | 7.5% | 4,431 | 9 | 1 | 80 |
| 14 | three replicas, 100 subscribers | false | 0c6ac58 | A | 50,000 | 1,499,977 | 11.4% | 11,309 | 17 | 1 | 57 |
| 15 | all six | false | fix | B | 50,000 | 1,998,635 | 10.1% | 6,689 | 10 | 1 | 80 |
| 16 | all six, disks at 50 IOPS | false | fix | B | 20,000 | 699,416 | 11.4% | 5,018 | 8 | 2 | 72 |

The gap includes the time that the machines were off, and every p99 is ∞. In each run the set elected a primary by itself, every
request was answered, and 13 of the 14 promises held, `DURABILITY` among them. **Every run fails the check on `FEED_CATCH_UP`.**

A stalling subscriber resumes every second, which starts a one-second deadline. If that falls into the outage, no running machine
can deliver the missing events. Run 12 tested this explanation: its journals, checked again without the deadlines from one second
before the power loss to the election, are clean. The checker and the workload were left as they are. A clean verdict needs a
checker that knows of outages and moves such deadlines to their end. Run 10 would probably still fail then: its restarted
publishers replayed the journal until 5 s after the election.

Runs 14 to 16 were controls that should have lost acknowledged orders, and none did. The default mode syncs within 10 ms, the
three power losses are not simultaneous to that precision, and one complete journal is enough. In runs 11, 12 and 14 two replicas
were also paused just before. Slow disks should widen the window, but in run 16 they did not, for an unknown reason.
So these runs show that a cold start after power loss works, but **not that sync mode is the reason**. Run 13 does show that
acknowledgements wait for the disk: its p50 rose from 7 ms to about 70 ms when the limit was set.

### A set-up in which the unsynced mode loses

One partition on three machines, a gateway and a load host; 50 sessions; commit 9a5b06e except in the first and the last row. The disks are limited, then all
three replicas get SIGSTOP at one time of the clock, so that none begins another sync, and then lose power.

| `sync_before_ack` | Disk limit | Rate | Journal after the restart, best of three | Result |
|---|---|---|---|---|
| false | 20 IOPS | 10,000 | 6,240,811 bytes; the others 0.1 and 0.2 MB less | Clean. Presumably one sync began just before the stop |
| false | 10 IOPS, 1 MiB/s | 20,000 | 10,898,063 of 14,249,271 acknowledged bytes | **About 45,000 messages lost.** The set halted and named the missing entry |
| true, the default | 10 IOPS, 1 MiB/s | 20,000 | 5,341,324 bytes | Clean: 1,001,236 requests, none unanswered |
| true, on 098a2da8 with the packed journal | 10 IOPS, 1 MiB/s | 50,000 | 3,466,589 bytes | Clean: 2,498,789 requests, none unanswered |

The bandwidth limit is what makes the control fail: the journal then grows faster than the disk, so each sync takes longer than the one
before. Under that limit the default mode answered most orders with `BUSY`. The last run's first check failed because the journals' digests had been
written before the load ended; digests of the finished journals are clean.

## Other observations

- In run 2 the one load host was at 93% CPU and retransmitted 4.8% of its TCP segments, which is the likely cause of its tail.
  Later runs gave a load host at most about 50,000 messages/s.
- In run 1 the p50 was about 11 ms before the gateway was killed, and 30 to 70 ms to the end although it was restarted. Presumably
  all sessions stayed on the other gateway, whose machine retransmitted 9,609 segments against 46.
- The later election of run 4 came while `wex check` read the journals on the live replicas' machines.
- In run 16 the primary stepped down 7 s after the disks were limited, before any power loss, and was elected again 1.2 s later.
  Its p99 reached 620 ms before that, so a slow disk stalls the default mode too. Sync mode stayed under 215 ms on such disks.
- After a cold election, gateways found the primary 0.5 to 1.4 s later.

# Large clusters

The problem: nothing had run with more than 3 partitions, 11 gateways or one relay tier on separate machines. All runs below used
4-core VMs (AMD EPYC, JDK 17, least round trip 2 ms). Tuning runs were single surges of 8 to 30 s, unchecked unless stated.
[write-pacing.md](write-pacing.md) has the pacing experiments, and docs/performance.md the final runs.

## Cheap tests first

| Test | Result |
|---|---|
| Simulator, 1,000 nodes: 50 partitions, 100 gateways, 650 relays. Every primary and 25 gateways lose power | Clean, in 64 s |
| 100 processes on one 8-core VM | Ready in 67 s, status in 1.4 s, 21 GB, 821 connections. Clean at 10,000/s, without an election |

Neither found a defect. A gateway has three connections per partition by design, and an idle one costs a few heartbeats a
second. What did grow with gateways times partitions was traffic, which only the VMs showed.

## What broke

| Symptom | Cause | Change | After |
|---|---|---|---|
| 16 partitions at 3.2M/s: one gateway received 159 MB/s and sent 45; p99 7 s | Its own network was saturated, so every backup seemed slow, and it hedged on all 16 | Limit concurrent hedges | 85 MB/s in and 87 out; p99 107 ms. That run allowed one hedge. It was raised to a quarter of the partitions; against no limit, three pairs at 1.5M/s showed no difference |
| A gateway on a slow VM received 65 MB/s and sent 27; its members' p99 was 6.6 s | Probably reports queued at the backups, while the primaries' acknowledgements kept returning credit | Stop forwarding when reports lag | Shown only in a simulated test. It did not cure the next row |
| The fastest session's gateway collapsed in 5 of 12 runs at 1.5M/s | That session is 14% of the load. Its gateway and load host carried 254,000/s and 75,000 packets/s | The generator gives it a gateway to itself | 215,000/s and 34,000 packets/s. It still collapses at 430,000/s: a gateway discards live reports for a member that is behind, and receives them again as replays |
| 100,000 subscribers: one relay sent 113 MB/s and three siblings none; 1,826 `FEED_CATCH_UP` violations | Children stayed with the parent that was ready first | Relays return to their planned parent | 24 to 30 MB/s each; staleness p99 from 1,104 to 338 ms, catch-up from 4,515 to 754 ms. That run also gave each subscriber host one relay instead of 21, which cut those hosts from 2.4 to 1.5 cores and may be most of the latency gain |
| 80,000 subscribers at 8,000 per relay: up to 14,000 packets/s dropped; 63,627 `FEED_CATCH_UP` violations | At 250 ms nearly every round had a ping. This was also before the relay rewrite | A longer credit window for long intervals | From 76,000 to 60,000 packets/s for 5,000 subscribers. With 8,000, catch-up from 1,856 to 753 ms |
| Half of the primaries were on hosts planned for backups | The last replica to start won | Replica 0 wins the first election | All as planned |

`feed_interval_ms` 50 instead of 10 took a link between relays from 9.1 to 5.4 MB/s at 375,000/s, and added 40 ms of staleness.

## What did not matter

Eight partitions at 1.5M/s, three alternating rounds. A cell is the p99 of the median load host in ms, because the overall p99
(33 ms to infinite) followed the one overloaded gateway above.

| Variant | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Defaults | 27 | 26 | 26 |
| No spinning or pinning | 23 | 30 | 26 |
| `reply_policy=primary` | 28 | 26 | 29 |

`both-backups` ran once: 27 against 21. It adds half to a gateway's input, and `primary` doubles a primary's output. So the
defaults stay. The election timeout already follows the peak delay, and stays: the 18 runs of the scaling sweep had one
election under load, with a gap of 120 ms.

## The tail is the slowest VM

The hypervisor takes up to 2 of a VM's 4 cores (`steal` in `/proc/stat`), for seconds or minutes, and mostly from a few VMs.

| Stolen cores | Of | Effect |
|---|---|---|
| 1.7 | a backup | none: its gateways move to the other backup |
| 1.0 | a primary | every load host's p99 over 90 ms, and 0.35% busy |
| 1.6 | a gateway | the worst load host's p99 187 ms, against a median of 34 |

A larger cluster has more chances of such a VM, which is the main reason that 16 partitions do not hold four times the rate of 4
at the same p99. The VMs were therefore ranked by round trip and steal for 8 to 12 s before planning. That helps for a minute or
two. Not built: a primary that hands over, and a gateway that drains, when it is slower than its peers. Both need a measure that
peers can compare, or an overload would make every node step down in turn.

## The long gaps of the fault campaign

The logs of the three unexplained runs in [fault-campaign.md](fault-campaign.md) are gone, and their seeds now draw other faults.
So 52 new seeds of `wex chaos --fix-shards 0` ran on 8-core VMs (903455d), and the faults of all 11 gaps over 3 s were read.

| Runs | Gap | Faults |
|---|---|---|
| 8 | 6.6 to 10.7 s | Two replicas of a partition restarted together |
| 1 | 3.4 s | One gateway restarted while the other was paused |
| 2 | 3.0 and 3.6 s | At 375,000/s, which saturates the VM: one replica restarted just before or after another was cut off |

So a long gap is the start time of a JVM on a saturated machine, after a double fault. One run failed: seed 2170 at 150,000/s had
54 `FEED_CATCH_UP` violations. Two replicas of a partition were restarting from second 3 until about the time that load eased. The
checker probably ends an outage at the election, although nothing is saved until a backup has recovered; 5cd8d20
changed that.

## Other runs

The scaling sweep (903455d) gave each size the same mix of hosts: every fourth, every second or every one of the ranking. Two of
its runs are not in the docs: 8 partitions with 1,200 sessions had 12 / 126 ms and 0.5% busy at 1.5M/s, and 1.4% busy at 3M/s, with
the same slow primary. Two rehearsals of the rate decision with 100,000 subscribers had 12 / 35 and 13 / 74 ms.

The final runs (94f1158) had 140 VMs, because 180 were not available; that is why 250,000 subscribers ran on 35 edge relays. Their
p99 was 3.4, 3.6 and 14.6 times the floor's, against a target of 3. In the worst run one gateway lost 1.5 cores: its load host's p99
was 593 ms, and the median host's 30. Busy replies rose from under 0.01% in the rehearsals to about 0.1%. Credit that follows the
matcher's speed was added in between, but was not measured alone.

The fault run failed the check with 40 `FEED_CATCH_UP` violations, and was neither fixed nor repeated then. The three subscribers that
the checker named belonged to the lost edge relay and were stalled when it failed. They resumed at about the time that the tier 2
relay failed. A subscriber waits 400 ms after it resumes before it takes its relay for silent, and probably their next relay
then had no upstream. That was wrong; [feed-failover.md](feed-failover.md) has the cause and the fix.

## The second benchmark series

After the changes in [write-pacing.md](write-pacing.md), 4 partitions hold what needed 8: their p99 at 1.5M/s fell from 63 to 27-37 ms.
docs/performance.md has the scaling sweep (457f1fe), the 250,000 and 150,000 subscriber runs (045e2e0) and the 54,000 runs (b8d2de3).
The last are at 3.2, 4.3 and 3.6 times the floor's p99. A load host lost about one core in all three.

| 250,000 subscribers on 35 relays | Order p50 / p99 | Busy | `FEED_CATCH_UP` violations | Packets/s dropped by the two failing subscriber hosts |
|---|---|---|---|---|
| Run 1 | 11.7 / 31 | 0.06% | 170 | 969, 2,016 |
| Run 2 | 12.0 / 108 | 0.90% | 5,321 | 1,281, 141 |
| Run 3 | 11.3 / 27 | 0.02% | 34,601 | 1,574, 898 |

The floor's p99 was 15.4 ms before them and 9.0 after. At 7,143 subscribers a relay and its subscriber host carry 40,000 packets/s each
way, with the tunnel at 70% of a core. A little steal then causes loss, loss looks like silence, and reconnections add packets. The
other 33 hosts caught up within 860 ms. The one earlier run of this size was clean. **It is not known whether that was luck, or whether the
faster feed failover since then makes this worse.** The recommended 51 relays were not run, for lack of VM time.

The fault run with 150,000 subscribers failed again, with 40 violations on the one host that held the lost relay's subscribers. That
host dropped packets while they reconnected. [check-reviews.md](check-reviews.md) compares it with the clean run of 54,000.

Still not built: a handover from a slow primary. A later reproduction on one machine suggests that the faster feed failover
[made the feeds worse](feed-failover.md#the-faster-failover-caused-a-congestion-collapse).

## Faults and feeds in the largest runs

These are the first release's runs of the rate decision: 30 s on 4 partitions and 8 gateways, 36 machines in all, with 54,000 subscribers at 250 ms behind `--relays 2,3,11 --set feed_interval_ms=50`. All checked clean. Times are in ms.

| Run | p50 | p99 | Busy | Longest gap | Staleness p99 | Catch-up |
|---|---|---|---|---|---|---|
| Three runs | 12.3, 13.6, 13.6 | 27, 37, 31 | 0.04, 0.25, 0.12% | 32, 41, 52 | 456, 375, 355 | 753, 747, 763 |
| With faults, 50 s | 15.5 | 1,702 | 0.62% | 707 | 397 | 808 |
| Synced, 20 s, no subscribers, other VMs | 12.5 | 28 | 0.01% | 40 | | |

The faults came at the peak: a backup frozen for 4 s; power loss on a gateway and then on the hot symbol's primary; power loss on
an edge relay and, 4 s later, on a tier 2 relay; and a primary and a gateway cut off for 5 s. Members of the surviving gateways
saw gaps of up to 0.23-0.31 s. Those of the failed gateways waited 0.7 s and about 2 s; the client library leaves a silent gateway
after 2 s.

**Two larger configurations missed the one-second feed catch-up.** They kept every other promise. In both, one host ran all
subscribers of an edge relay, and the late ones were on hosts that dropped packets. The subscribers of all these runs failed over without
[waiting for a retransmission](../docs/market-data.md#the-relay-tree); the library's wait has only been [measured on one machine](feed-datagrams.md#problem).

| Subscribers | Edge relays | Result |
|---|---|---|
| 250,000 | 35, which is fewer than recommended | In each of three runs, the subscribers of two relays were late, with catch-up times of 1.2 to 5 s or more. Their reconnections add to the packet loss. Order p99 was 31, 108 and 27 ms |
| 150,000, with the faults above | 31 | Subscribers of the lost relay took up to 1.5 s to catch up, and were up to 4.9 s stale |

## Scaling of the first release

The runs behind [the plot](../docs/performance.md#scaling), by partitions and sessions. A cell is p50 / p99 in ms, and the busy share if it is over 0.1%.

| Million messages/s | 4 partitions, 600 sessions | 16 partitions, 600 | 4 partitions, 2,400 | 8 partitions, 2,400 | 16 partitions, 2,400 |
|---|---|---|---|---|---|
| 0.75 | | | 19 / 36 | | |
| 1.125 | 13 / 33 | | 23 / 42 | | |
| 1.5 | 14 / 34 | | 27 / 272, 0.4% | | |
| 1.875 | 14 / 35, 0.3% | | 29 / 82, 0.7% | | |
| 2.25 | 17 / busy, 2.0% | | | 18 / 91, 0.4% | |
| 3 | | | | 20 / 49, 0.1% | |
| 3.6 | | 17 / busy, 1.1% | | | 18 / 59, 0.2% |
| 4.8 | | | | | 20 / 53, 0.1% |
| 6 | | | | | 23 / busy, 2.4% |

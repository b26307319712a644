# Feed failover within the one-second limit

## Problem

`wex check` found `FEED_CATCH_UP` violations in five of eight failovers at the peak, with a frozen relay, after a frozen tier, and when
all publishers restarted.

## Causes

| Cause | Change |
|---|---|
| Publishers and relays ran near a full core, so a backlog outlasted the peak. This is inferred: the old runs were not reproduced | See [feed-latency.md](feed-latency.md) |
| A publisher left a replica only after 600 ms of silence, and never left one that lagged | Every replica sends its saved position each 50 ms. The follower ranks them by it, and measures its own lag against the highest |
| The load's stalling subscribers added their 5 s stall to the silence timeout | `FeedClient.setReadEnabled` suspends the timeout instead |
| 750 ms of silence and 200 ms of backoff | 400 and 50 ms. Heartbeats are timed from the last write, so a server is silent for 300 ms at most at the same cost |
| A relay without upstream kept its subscribers for up to 10 s | The relay probes its siblings, and tells its subscribers to move only if the outage is its own. Probing by every subscriber would be a storm whenever a partition is lost |
| After a thaw every subscriber requested all images again | It requests only the books that are still stale 250 ms later |

`wex chaos` skipped the catch-up check if any node was unready. It now skips it only if the injected faults leave a partition without
publishers or a tier without relays. Nine runs (127 faults, 40,000/s, two tiers, 8 cores) were all judged, and clean.

One run at 150,000/s with 1,500 subscribers, stalling ones included, froze an edge relay, a first-tier relay, a publisher and two replicas
for 2.5 s each and then killed an edge relay. It checked clean, with a catch-up time of 947 ms.

## The 1.3 s catch-up on separate machines

The fault run of [large-clusters.md](large-clusters.md) had 40 violations, which were first attributed to a tier 2 relay that failed 4 s
after the edge relay. The run's logs refute that:

- The three named subscribers' next relays were 19, 22 and 26. The relays that lost their parent were 4, 11, 18 and 25, and they
  were unready for 62 ms.
- The lost relay's healthy subscribers had a staleness p99.9 of 1,464 ms, which takes about 400 of the 2,903, and a maximum of 1,725 ms.
  A failover shows as 460 to 720 ms, so they lost exactly one more second. The attempt timeout would have added 1.2 s.

One second is TCP's first retransmission of a SYN, and 4,839 subscribers connected from one VM within 300 ms. The run has no packet
counters, so the loss is inferred. For a stalled subscriber the terms are then a reset (one round trip), a random delay of up to 200 ms,
1,000 ms for the SYN, and the handshake and subscription. `CatchUpTest` reproduces it, with round trips of 8 ms (simulated ms):

| A stalled subscriber resumes, and | Before | After |
|---|---|---|
| nothing has failed | 163 | 162 |
| its relay resets the connection | 117 | 114 |
| its relay is silent | 470 | 203 |
| its relay is silent and the next one's parent fails, worst of 11 fault times | 792 | 511 |
| its relay resets, and SYNs to the next are lost for a second | **1,215** | 246 |
| its relay and the next one are silent | **1,715** | 325 |

Two changes. An attempt whose TCP handshake has not finished after 133 ms is replaced, up to four times per outage; alone, that is the
fifth row. A subscriber that resumes pings its relay, and waits 133 ms instead of 400; alone, that is the third row.

A relay's new link also started with 1 KiB of credit. With 256 KiB, 4,000 empty books are current 29 simulated ms after the relay
is ready, instead of 68.

With real processes (6,000 subscribers, one of three relays frozen, 9 oversubscribed CPUs, one run each), the stalling subscribers'
catch-up was 942 ms with only the first two changes, and 562 ms with those of [feed-latency.md](feed-latency.md) as well.

Not built: a shorter timeout for the whole attempt, because an overloaded relay would never finish a handshake; and parallel attempts,
which need a socket each. So a next relay that is frozen, whose kernel still connects, costs 1.2 s.

## The faster failover caused a congestion collapse

Three runs with 250,000 subscribers failed after the changes above ([large-clusters.md](large-clusters.md)). To reproduce that on one
machine, 7,000 subscribers ran at 250 ms in a network namespace, and nftables dropped their packets.

Random loss of 1% or 3% was harmless: 45 to 270 connections a second at the peak, and a clean check. A limit on the packet rate was not.
At that interval one retransmission is a silence of 450 ms, and a reconnection takes about 18 packets (an estimate), so each drop can cause more drops.
The subscribers need 83,000 packets/s. One run per cell; the rates are those of the peak's last seconds.

| First attempt after a silence of | 90,000 packets/s, after an outage of 0.1 s | 78,000 packets/s |
|---|---|---|
| 400 ms | **Never recovered**: 48,000 drops and 7,000 connections a second, 28,560 violations | 51,000 drops, 8,000 connections |
| 750 ms, as released | Recovered in a second | 27,000, 1,800 |
| Never | The same | 9,000, none |
| 700 ms if the interval is over 100 ms or the silence is repeated, otherwise 400 | The same | 31,000, 2,600, and rising |
| **The same, doubling the extra wait while the relay keeps resuming** | The same | 24,000, 1,300 |

So the 400 ms were a regression. Books still become stale at 400 ms, and a subscriber that resumes reading still leaves after 133 ms.
At 100 ms, 3,500 subscribers recovered from an outage of 0.3 s with either version. Their staleness p99 was 1.4 and 1.1 s before, 2.6 s
without the doubling and 1.1 s with it. Three clusters shared the machine in all these runs. With 110,000 packets/s and an outage of 0.3 s,
the version without the doubling had 5 violations that were not traced, and the other four none.

The cost is that a subscriber at 250 ms leaves a silent relay after up to 750 ms again. One of three relays was frozen about 0.1 s before and
after the end of the peak, on 8 CPUs. Five of these six runs violated `FEED_CATCH_UP`; the first of the first row was clean.

| Extra wait | Healthy catch-up, ms | Slow readers' | Staleness p99 after an outage of 0.3 s at 90,000 packets/s |
|---|---|---|---|
| None | 671, 916 | 996, 1,239 | not run |
| 100 ms at the first silence | 897, 890 | 1,331, 1,206 | 2,198 ms; 25 violations |
| **300 ms** | 876, 1,028 | 1,214, 1,431 | 776 ms; 56 violations |

A failure must hit the one second of catch-up to matter, while a collapse lasts, so the wait stays. Below the demand no variant keeps the promise, and after an
outage of a second recovery takes 6 s. The 250,000 subscribers were not run again, so that this was their only problem is an inference.

## Not fixed

**All publishers of a partition restart.** They must replay from their checkpoint, and can start only when a replica serves. A local
copy of the journal would let them replay earlier, but costs each publisher 45 MB/s of writes at the peak. Reading from a recovering
replica could show an unsaved entry.

The only publisher, killed after 715 MB of journal at 750,000/s and restarted at once, was current after 13.1 s: 2.7 s to start the
command and the JVM, 4.5 s of warm-up and 5.8 s of replay. It now skips the warm-up if no other publisher listens, and took 8.6 s (one
run each). The start alone exceeds the limit. A short run replays its whole journal only because the first checkpoint comes after 1 GiB.
A replica's snapshot is no newer, and lacks the ITCH messages. The interval stays, because each checkpoint of a large state reads the
journal from a backup a second time.

Subscribers of a frozen tier keep trying the other frozen relays: about six timed-out attempts each in ten seconds. They cannot know that
the others are frozen too, and healthy ones were current 197 ms after the thaw regardless. Longer timeouts would give four instead of
six, but would delay finding a relay that is alive.

## Changed tests and workloads

- `benchmarks/subscribers` with `FROZEN_TIER` made the stalling tenth slow instead, because their deadlines fell into the freeze. They
  are back; see [check-reviews.md](check-reviews.md#the-frozen-tiers-stalling-subscribers).
- `shouldMoveAwayFromAFrozenNode` is deleted. `shouldLeaveHalfOfTheCatchUpLimitAfterASilentFailure` has the same faults and a shorter limit.
- A rate-limited load subscriber reads its first 100 ms of bytes as they arrive, instead of waiting 100 ms between handshake messages.
- `shouldNotGoBackwardsOnARelayThatLags` has shorter waits, because the lagging relay now notices its silence after 250 ms.
- `shouldDisconnectInsteadOfServingADamagedBlock` restarts the publisher, because recent blocks are served from memory.
- `BookCodecTest`'s cases for differences moved to `DifferenceBatchTest` with the format.
- The planted bug `publish-mid-sweep` is rewritten for the polling publisher, and `forget-skipped-versions` is new. Both are caught.
- Tighter: the simulator's feed failover limit is 6 s instead of 12, a silent failure 500 ms instead of 750, and a cut-off relay 750 ms
  instead of 12 s.

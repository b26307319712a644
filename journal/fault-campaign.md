# The fault campaign

The problem: rare failures need more seeds and faults than one shared machine can run. This campaign used sixteen 8-core VMs as
independent machines, and six 4-core VMs as one exchange (AMD EPYC, JDK 17; VMs can differ in speed by a factor of two).

No run lost an acknowledged order or gave a wrong answer or book. There were three kinds of failure, all of them late feeds, and
none is fixed: six simulator seeds, one of 239 chaos runs, and power loss on every machine. One latency defect is partly fixed.

## Simulator

`testing/simulator/simulate --seed S --count N --threads 8`, with at most 4,200 seeds a process, which took about 50 s.

| Commit | Seeds | Feed failover limit | Failed |
|---|---|---|---|
| 71640b6 | 1 to 100,000 (4,333,471 faults) | 20 s | 0 |
| a134511 | 1 to 100,000 | 12 s | **6** |
| fb1292f with the change that became 0b93ff8 | 1 to 42,000 | 12 s | **1** (35541) |
| 0b93ff8 | 1 to 100,000 | 12 s | **6**, the same |

Seeds 35541, 45846, 65092, 72225, 74937 and 80369 fail with `not showing the true books within 12000 ms`. 4faa6c0 had tightened
that limit. With only the limit set back to 20 s, all six pass on 0b93ff8: the books are current after 12.05 to 12.8 s. The limit
stayed at 12 s, because the delay is the product's.

In each seed one relay or publisher loses power and restarts, and its alternative then fails for good. `FeedConnector` keeps the
silent connection to the restarted server, and skips that server in its attempts, so it tries only the failed one and its backoff
grows. In seed 74937 the old connection was reset at 10 s, and the next useful attempt came 3 s later. 3219899 includes the active
server in the attempts while its connection is silent. On that commit, seeds 1 to 100,000 all pass with the 12 s limit.

## Random faults

`wex chaos --rate R --seed S`: 14 nodes, the link proxy and the load on one 8-core VM, for 20 s. All 155 runs passed.

| Commit | Rate | Runs | Faults | Requests | Busy | Sent per second | Gap ms, median / longest | Catch-up judged |
|---|---|---|---|---|---|---|---|---|
| 71640b6 | 150,000 | 71 | 1,767 | 165,086,008 | 9.7% | 150,000 | 452 / 8,280 | 34 |
| 71640b6 | 375,000 | 49 | 1,172 | 284,777,333 | 16.6% | 225,000 | 856 / 6,873 | 10 |
| 1d588a7, 60 s | 375,000 | 2 | 166 | 34,881,681 | 24.0% | | 5,002 / 8,433 | 0 |
| fb1292f | 150,000 | 15 | 420 | 34,878,944 | 8.1% | 150,000 | 549 / 6,394 | 7 |
| 0b93ff8 | 150,000 | 12 | 304 | 27,907,437 | 6.7% | 152,000 | 349 / 2,196 | 8 |
| 0b93ff8 | 375,000 | 6 | 132 | 34,876,500 | 20.5% | 254,000 | 1,608 / 10,249 | 0 |

The 3,961 faults were 574 kills, 597 pauses, 613 cuts of both directions and 1,140 of one, 610 connection resets, 209 wiped disks
and 218 rolled-back disks. They hit replicas 1,147 times, publishers 1,094, gateways 925 and relays 795.

- **These are not random faults at the full surge.** "Sent per second" is the median run's mean over seconds 6 to 15. At 375,000
  the VMs were saturated, and the generator fell behind by 9 s in the median run on 71640b6, and by 40 s in a 60 s run.
- `FEED_CATCH_UP` was judged in only 59 runs. In the others, nodes were still recovering when load eased.
- The gap is a run's longest time without an acknowledgement on one partition. The faults of 13 runs with a gap over 3 s were read.
  Twelve had two replicas of a partition, or both gateways, restarting at once. Seed 2106 (3,234 ms) had neither and is
  unexplained. The two longest gaps were not examined.

## Named scenarios

`wex chaos --scenario NAME --rate 375000`. All twelve runs passed. Each cell is the gap in ms; * means catch-up was not judged.

| Scenario | 71640b6 | 1d588a7, `--seconds 60` | 0b93ff8 |
|---|---|---|---|
| `hot-symbol-failover` | 472* | 405 | 426 |
| `lagging-subscribers` | 179* | 219 | 89 |
| `retry-storm` | 657 | 3,632 | 1,498 |
| `replica-set-kill` | 6,386 | 7,070 | 6,098 |

### Live reports starved replays

A retry storm leaves a majority and a gateway running, so 3.6 s was suspicious. Six more runs of that seed (800) gave 1.1 to
2.7 s, three at 150,000/s gave 97 to 147 ms, and twenty other seeds on fb1292f gave 113 to 1,971 ms. (Three repeats of random
seed 1703, started for the same suspicion, were clean; that seed kills both gateways.)

The election was the first suspect, wrongly: it ended before the frozen primaries were killed, and the gateway knew the result within
25 ms. Saturation is one cause: the VM was mostly under 2% idle while the killed nodes restarted. The other was in `ReportSender`,
which sent replays only below 128 KiB of pending output, but live reports up to 4 MiB. A stream that is behind discards live
reports until its replay arrives. The two limits alternated on fb1292f, with the same VM and seed in each of 20 pairs:

| Replay limit | Gap ms: least | Median | Longest |
|---|---|---|---|
| 128 KiB | 112 | 1,121 | 2,586 |
| 4 MiB, chosen in 0b93ff8 | 81 | 671 | 1,484 |

The higher limit won 17 pairs. The median count of busy replies did not change.

### The failed run

One of those runs (128 KiB, seed 2180) violated `FEED_CATCH_UP` 466 times: slow subscribers needed 1,729 ms. All four threads of
the load process, sessions and subscribers alike, recorded nothing for the same 1.3 s, starting 0.2 s after load eased. The VM was
34 to 61% idle then, and no subscriber reported a stale book. So the load process itself paused across the deadline. Garbage
collection of its large backlog is the likely reason, but there was no GC log. That seed was not run again.

## Reply policies on separate machines

71640b6, with a VM for each replica, one for the gateway, one for market data and one for
`wex load --profile steady --rate 100000 --seconds 8 --sessions 20`. No request was busy or unanswered; histories were not checked.
The runs went down the first column and then the second. Each cell is p50 / p99 in ms.

| Setting | First | Second |
|---|---|---|
| `primary` | 7.5 / 14.5 | 11.5 / 24.8 |
| `one-backup` | 6.0 / 11.4 | 7.5 / 16.0 |
| `both-backups` | 7.6 / 17.9 | 9.3 / 21.6 |
| `one-backup`, `sync_before_ack=true` | 12.2 / 24.7 | 9.2 / 17.7 |
| `one-backup`, `-Dwex.pin=false` | 11.8 / 23.1 | |

`one-backup` was fastest both times, but this ranks nothing. Traffic passes through user-space tunnels (least round trip 2 ms),
one setting varied as much as the policies differ, and the generator's send lag p99 drifted between 0.7 and 4.3 ms. The unpinned
run fell between two equally slow pinned ones.

## Power loss on a whole replica set

1d588a7 on the same machines, with `sync_before_ack=true` and
`wex load --profile steady --rate 50000 --seconds 40 --subscribers 100`. Nodes were restarted after 3 s.

| Power loss on | Requests | Busy | Gap ms | Check |
|---|---|---|---|---|
| The three replicas, 0.5 s apart, primary first | 1,998,396 | 28.3% | 14,241 | clean |
| All five exchange machines at once | 2,001,553 | 21.5% | 13,848 | **74 `FEED_CATCH_UP`**; the other 13 promises held |

The first run has the seed of runs 11 and 12 in [separate-machines.md](separate-machines.md), which failed before the checker knew
of outages. In the second, the restarted publishers replayed the journal from position 0, and were current 2.7 to 2.9 s after the
election. In the first, the replicas' warm-up took 5 to 6 s of the gap.

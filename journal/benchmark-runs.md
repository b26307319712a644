# Benchmark runs

## Findings

| Finding | Evidence |
|---|---|
| At 1.5M messages/s, the p99 fell from infinite (`baseline`, 16-36% busy) to 2.2-3.2 ms on a quiet host, about twice the floor's | Series [4](#benchmark-series-4-baseline-abf3561-against-2f83bb7) and [7](#benchmark-series-7-baseline-abf3561-against-3219899), and [later runs](#without-nice-19) |
| With the order age limit, a contended host causes more busy replies than in the first release, and syncing doubles the p99 on a quiet one | [The latest runs](#with-synced-journals-and-the-order-age-limit) |
| The host decides the tail. With 30-50% steal time, over 15% of the requests were busy, so only alternating runs can be compared | [After FIX](#after-fix-protections-and-operations-were-added) |
| The first one-partition runs measured the load generator, whose one thread saturated at about 1.5M/s | [Series 1](#benchmark-series-1-86c1e52) |
| A killed primary cost 31-58 ms, against 142 ms in `baseline` | [Series 5 and 6](#benchmark-series-5-and-6-faults-and-other-modes) |
| `FEED_CATCH_UP` was the only promise that any of these runs violated | Series 1 to 6, and the sustained run |
| The matcher was 3.6 to 4.4 times as fast as exchange-core with 2 million orders, and level with it with 1,000 | [Series 2](#benchmark-series-2-0d1f4bf) |

## Method

The sections below have every run on the 32-core benchmark machine (AMD EPYC, OpenJDK 17.0.15), including the bad ones. Each benchmark series is on another
host. "vCPU wait" is the time in seconds for which a job's virtual CPUs waited for the host. Latencies are in µs; `inf`
means that the percentile is a `busy` answer. The first runs are short: 8 s steady, 12 s surges.

The "partition" rows use the cluster and load commands of `RUN_SECONDS=8 benchmarks/partition RATE`, through a driver
that also samples the CPU time of all JVMs (the generator included) and runs the checks in parallel afterwards.
"Small book" adds `CLUSTER_OPTIONS="--symbols one-symbol.csv" LOAD_OPTIONS="--resting-orders 1000"`.
The Aeron rows are from `benchmarks/aeron-cluster --rates 1000000,1500000,2000000,2500000 --seconds 8 --histogram-dir D`.
Both systems' percentiles are the first row of the `.hgrm` file at or above the percentile, so they are slightly high.

## Benchmark series 1: 86c1e52

| System | Rate | p50 | p90 | p99 | p99.9 | p99.99 | max | Send lag p99 | Busy | Took effect /s | Cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| partition | 1.0M | 297 | 593 | 6,743 | 10,183 | 11,119 | 11,559 | 2,491 | 0 | 999,845 | 7.0 |
| partition | 1.5M | 913 | 5,935 | 10,191 | 13,207 | inf | inf | 6,539 | 5,134 | 1,499,236 | 7.6 |
| partition | 2.0M | 99,775 | 381,183 | inf | inf | inf | inf | 560,127 | 632,762 | 1,785,604 | 8.0 |
| partition | 2.5M | 4,452,351 | 8,179,711 | inf | inf | inf | inf | 8,740,863 | 843,891 | 1,138,857 | 5.9 |
| small book | 1.5M | 812 | 30,127 | 58,143 | 63,711 | 64,479 | 64,703 | 56,159 | 0 | 1,497,258 | 6.0 |
| small book | 2.5M | 136,959 | 173,695 | 191,231 | inf | inf | inf | 181,887 | 107,905 | 2,469,101 | 6.1 |
| Aeron | 1.0M | 83 | 124 | 438 | 6,341 | 8,245 | 8,495 | | | | 22.1 |
| Aeron | 1.5M | 92 | 144 | 508 | 1,618 | 2,515 | 2,775 | | | | 22.1 |
| Aeron | 2.0M | 101 | 152 | 355 | 2,982 | 5,562 | 5,816 | | | | 22.2 |
| Aeron | 2.5M | 82,575 | 796,918 | 1,074,790 | 1,077,936 | 1,078,985 | 1,078,985 | | | | 22.2 |

All six checks were clean. vCPU wait: partition 9.0, small book 0.3, Aeron 10.4. The partition has a higher p99 and a lower peak rate than Aeron. Send lag is most of
the latency, also with the small book, so the single generator thread saturates at about 1.5M/s.

| `benchmarks/failover FAULT 1500000 12` | Gap ms | p50 | p99 | Busy | Check | vCPU wait |
|---|---|---|---|---|---|---|
| kill-primary | 53.5 | 1,493 | 8,751 | 23,722 | FEED_CATCH_UP alone failed (1,279 ms) | 22.7 |
| freeze-primary | 50.0 | 1,459 | 8,303 | 21,154 | FEED_CATCH_UP alone failed (1,088 ms) | 13.8 |

## Benchmark series 2: 0d1f4bf

| System | Rate | p50 | p90 | p99 | p99.9 | p99.99 | max | Send lag p99 | Busy | Took effect /s | Cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| partition | 1.0M | 356 | 1,134 | 38,207 | 53,695 | 54,719 | 55,103 | 35,071 | 0 | 999,719 | 7.1 |
| partition | 1.5M | 3,559 | 42,879 | inf | inf | inf | inf | 66,943 | 164,162 | 1,477,634 | 7.8 |
| `SESSIONS=4` | 1.5M | 828 | 4,935 | inf | inf | inf | inf | 13,407 | 161,333 | 1,479,611 | 11.1 |
| `SESSIONS=4` | 2.0M | 3,163 | 18,751 | inf | inf | inf | inf | 6,579 | 1,298,854 | 1,836,242 | 12.5 |
| Aeron | 1.0M | 81 | 135 | 2,290 | 10,199 | 12,083 | 12,575 | | | | 22.1 |
| Aeron | 1.5M | 96 | 181 | 11,428 | 17,990 | 19,317 | 19,562 | | | | 22.1 |
| Aeron | 2.0M | 128 | 1,743 | 31,408 | 46,334 | 49,676 | 50,201 | | | | 21.8 |

All four checks were clean. vCPU wait: wex 44.0, Aeron 26.2. With four sessions the median send lag is 18 µs and 8% of
2.0M/s still gets `busy`, so the generator is not the only limit.

Aeron's last rate was 1.5M/s with `--kill-leader --fast-failover`: gap 3,070 ms, 30,203 messages unanswered.

One more partition run at 1.5M/s was for diagnosis: JFR on the generator, no check, vCPU wait 1.4. Starting JFR disturbed
it (p50 3,107, p99 251,135, send lag p99 246,655, 93,609 busy). The generator's profile had no dominant method. The nodes'
`/latency` pages over 5 s of it:

| Stage | Count | p50 | p99 | p99.9 | max |
|---|---|---|---|---|---|
| match-input, primary | 121,265 | 0.1 | 13.9 | 22.8 | 154.6 |
| match-input, backup 1 | 121,364 | 0.1 | 18.4 | 22.9 | 99.3 |
| match-input, backup 2 | 121,364 | 0.1 | 14.8 | 22.9 | 68.6 |
| match, primary | 28,089 | 69.1 | 260.1 | 319.5 | 1,048.6 |
| replication, primary | 13,581 | 102.4 | 708.6 | 1,122.3 | 1,941.5 |
| queue, gateway | 1,003,961 | 3,162.1 | 5,832.7 | 6,848.5 | 7,700.5 |
| partition, gateway | 9,145 | 325.6 | 4,063.2 | 8,388.6 | 11,665.4 |

`LOAD_OPTIONS="--resting-orders 2000000" benchmarks/failover wipe-backup 1500000 12`, vCPU wait 60.7: gap 22.8 ms, p50 2,467,
p99 inf, 205,501 busy, FEED_CATCH_UP alone failed (1,409 ms). The failed check suppressed `recovery_ms`; by the progress
lines the replica took 10 to 12 s and became a copy only after the peak. This does not measure a rebuild at the peak: the script did not
count the 4 s preload, so the fault came 2 to 3 s before the peak.

`benchmarks/matcher -f 1 -wi 2 -w 1 -i 3 -r 1 -p inputsPerEntry=32 -p scenario=ONE_BOOK_1K,PARTITION_2M -p seed=SEED`, in ns
per command. The three JVMs and one of `matcher-extremes` (output not collected) ran at once on 8 CPUs each; vCPU wait 0.1.

| Seed | 1,000 orders: exchange-core | wex | Speedup | 2 million: exchange-core | wex | Speedup |
|---|---|---|---|---|---|---|
| 11535 | 107.9 | 97.9 | 1.10 | 1,067.3 | 241.8 | 4.41 |
| 32126 | 102.9 | 106.8 | 0.96 | 964.1 | 241.5 | 3.99 |
| 2735 | 105.5 | 107.2 | 0.98 | 932.3 | 258.1 | 3.61 |

## Benchmark series 3: a106b64

| System | Rate | p50 | p90 | p99 | p99.9 | p99.99 | max | Send lag p99 | Busy | Took effect /s | Cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| partition | 0.5M | 173 | 248 | 527 | 6,555 | 8,679 | 9,423 | 57 | 0 | 499,947 | 5.9 |
| partition | 1.0M | 330 | 538 | 6,091 | 8,719 | 9,495 | 9,879 | 831 | 0 | 1,000,475 | 7.0 |
| Aeron | 0.5M | 86 | 135 | 3,908 | 9,052 | 11,256 | 11,731 | | | | 22.1 |
| Aeron | 1.0M | 93 | 222 | 7,119 | 17,089 | 20,169 | 20,840 | | | | 21.9 |

Both checks were clean. vCPU wait was 99.3 over the four rows together, so the tails say little about either system.

| Surge to 1.5M/s, 12 s | Gap ms | p50 | p99 | Send lag p99 | Busy | Staleness p50 ms | Catch-up ms | vCPU wait |
|---|---|---|---|---|---|---|---|---|
| `benchmarks/failover kill-backup` | 13.0 | 1,699 | 14,127 | 1,000 | 25,616 | 2,094 | 2,821 | 26.1 for both |
| `benchmarks/failover freeze-backup` | 9.5 | 1,226 | 11,495 | 815 | 3,867 | 131 | 1,072 | |
| `benchmarks/surge`, `--hot-symbol-rate 160000` | 131.4 | 12,815 | inf | 740,351 | 2,028,199 | 297 | 2,158 | 72.2 |
| `benchmarks/surge`, `--flood-rate 500000` | 14.8 | 3,353 | inf | 260,863 | 599,924 | 2,195 | 2,475 | 23.6 |

All four failed FEED_CATCH_UP and no other promise. No request was unanswered and no cancel refused. With the hot symbol
1,265,985/s were acknowledged; with the flood, 1,463,761/s of the other sessions' 1.5M/s.

`benchmarks/login-storm`, vCPU wait 6.3, clean: gap 5.5 ms; the trading sessions' p50 164, p99 1,551, p99.9 35,615,
max 57,855, worst second's p99 37,663, no `busy`. There was no control run with one login.

`benchmarks/matcher-extremes --reserve`, vCPU wait 0.01:

| Case | Inputs | p50 | p99.99 | max | Over 200 µs | Heap bytes allocated |
|---|---|---|---|---|---|---|
| empty input | 4,000,000 | 0.03 | 0.3 | 62.1 | 0 | 0 |
| grow 2,000 books, 600 sessions | 2,000,000 | 0.48 | 34.8 | 621.1 | 1 | 9,520 |
| grow 2,000 books, 2,400 sessions | 2,000,000 | 0.50 | 41.0 | 129.0 | 0 | 9,520 |
| grow one level | 1,000,000 | 0.08 | 1.1 | 67.3 | 0 | 4,208 |
| grow one level, IDs 2^32 apart | 1,000,000 | 0.20 | 5.3 | 87.7 | 0 | 4,208 |
| grow 1M levels, ascending | 1,000,000 | 0.11 | 4.2 | 91.9 | 0 | 8,992 |
| grow 1M sparse levels, descending | 1,000,000 | 0.11 | 9.8 | 77.0 | 0 | 8,992 |
| grow 1M random levels | 1,000,000 | 0.31 | 39.5 | 259.3 | 2 | 10,560 |
| mass cancel of 1M orders, per step | 3,907 | 68.93 | 354.3 | 354.3 | 1 | 56 |
| sweep of 5,000 levels | 200 | 1,729.54 | 2,402.3 | 2,402.3 | 200 | 0 |

Not measured in these benchmark series: the overload profile, match-input during a surge, and repeats of any fault.

The files in docs/plots hold benchmark series 1, which had the least vCPU wait and all four rates for both systems.

## Benchmark series 4: `baseline` (abf3561) against 2f83bb7

The cluster and load commands of `benchmarks/surge` (1.5M/s, 30 s, 2,500 subscribers, fresh seeds), alternately. The floor ran
for 5 s after each run of 2f83bb7. Those three runs checked clean; the baseline's were not checked.

| Run | p50 | p99 | p99.9 | max | Worst second | Cancel p99 | Busy | Staleness p99 ms | Catch-up ms | Floor p99 | vCPU wait |
|---|---|---|---|---|---|---|---|---|---|---|---|
| baseline | 973,311 | inf | inf | inf | inf | 3,686,399 | 26.5% | 757 | never | | 28.3 |
| 2f83bb7 | 1,255 | 2,689 | 7,447 | 17,295 | 9,199 | 2,689 | 0 | 307 | 708 | 1,507 | 8.6 |
| baseline | 225,279 | inf | inf | inf | inf | 2,469,887 | 20.7% | 2,224 | 2,889 | | 2.2 |
| 2f83bb7 | 1,138 | 2,569 | 8,639 | 16,399 | 6,911 | 2,569 | 0 | 244 | 716 | 1,389 | 1.3 |
| baseline | 284,415 | inf | inf | inf | inf | 3,039,231 | 24.9% | 2,669 | never | | 5.9 |
| 2f83bb7 | 1,395 | 2,955 | 7,411 | 16,303 | 7,827 | 2,955 | 0 | 328 | 709 | 1,396 | 5.4 |

One replica's match-input p99.9 over each whole run was 27.8, 28.5 and 27.1 µs.

## Benchmark series 5 and 6: faults and other modes

`benchmarks/failover FAULT 1500000 12`; the baseline ran for 10 s and was not checked.

| Commit | Fault | Gap ms | Busy | Check |
|---|---|---|---|---|
| baseline (abf3561) | kill-primary | 142.1 | 29.7% | |
| baseline | freeze-primary | 90.3 | 21.0% | |
| baseline | kill-backup | 84.8 | 22.4% | |
| 1d588a7 | kill-primary | 58.3 | 0.40% | FEED_CATCH_UP failed 107 times; cause unknown |
| 1d588a7 | freeze-primary | 52.0 | 0.13% | clean |
| a134511 | kill-primary, twice, to capture that failure | 31.4, 39.2 | 0.07%, 0.09% | clean |

| Commit | Run | Result | Check |
|---|---|---|---|
| 1d588a7 | wipe-backup, 2M resting orders, 25 s | ready after 21.0 s, 4 s after the load ended; p99 4.05 ms | clean |
| 1d588a7 | surge with `sync_before_ack=true` | p50 3.6 ms, 4.9% busy, gap 145 ms | clean |
| a134511 | one partition, 4 sessions, overload at 3M/s | 1,847,820/s took effect, 37.8% busy, no cancel refused; send lag p99 119 ms | clean |
| a134511 | 100.8M messages at 1.4M/s, no feeds | replica 707, 708, 708, 809, 811, 811, 816, 816 MiB at 10 s intervals; gateway 387 MiB; p99 220 ms on a noisy host | not run |
| a134511 | `benchmarks/itch 1500000 12` | p50 4.4 ms, p99 371 ms | clean |
| a134511 | `FROZEN_TIER=1`, 2,500 subscribers | catch-up 153 ms (healthy), 638 ms (slow), 2,834 ms (stalling); 3,885 connection errors | FEED_CATCH_UP failed |

## Benchmark series 7: `baseline` (abf3561) against 3219899

As benchmark series 4, after the garbage collection fix. The three runs of 3219899 checked clean; the baseline's were not checked.

| Run | p50 | p99 | p99.9 | max | Worst second | Busy | Floor p99 | p99 / floor | vCPU wait |
|---|---|---|---|---|---|---|---|---|---|
| baseline | 480,511 | inf | inf | inf | inf | 34.3% | | | 91.8 |
| 3219899 | 1,239 | 2,357 | 2,877 | 6,639 | 2,559 | 0 | 1,313 | 1.80 | 2.1 |
| baseline | 1,317,887 | inf | inf | inf | inf | 27.1% | | | 5.9 |
| 3219899 | 1,173 | 2,847 | 6,927 | 21,919 | 7,683 | 0 | 1,312 | 2.17 | 1.8 |
| baseline | 37,439 | inf | inf | inf | inf | 16.5% | | | 0.8 |
| 3219899 | 963 | 2,351 | 3,265 | 7,843 | 2,859 | 0 | 1,188 | 1.98 | 0.5 |

## After FIX, protections and operations were added

30 s surges at 1.5M/s with 2,500 subscribers, in ms. The baseline (unchecked) alternated with 0cd8c3b. c33f21f differs from that
only in page cache eviction, and ran on another host without the baseline. All six later runs checked clean.

| Commit | p50 | p99 | Worst second | Busy | The floor's p99 |
|---|---|---|---|---|---|
| `baseline` | 152, 93, 564 | infinite | infinite | 7.7, 6.1, 8.7 million | |
| 0cd8c3b | 1.30, 1.12, 0.98 | 3.09, 3.21, 2.41 | 4.06, 4.23, 3.13 | none | 1.60, 1.55, 1.36 |
| c33f21f | 1.80, 1.22, 1.17 | 6.38, 2.51, 2.97 | 9.14, 4.72, 4.90 | 5,030, 0, 0 | 1.51, 1.36, 1.43 |

About a dozen exploratory surges on contended hosts were far worse. With 30-50% steal time, over 15% of the requests were busy. Steal
time usually fell within two minutes of load, which favors whatever runs last, the floor included.

- Gateways, one 30 s run each: 9 gave p99 4.7 ms and staleness 188 ms; 10 gave 3.0 and 393 ms, with catch-up at 970 ms; 8 held
  2.0-2.4 ms in every second until the disk, full of the other runs, ended it. A quiet 12 s run with 10 gave 1.7 ms. The default stays 8.
- 102 million messages at a steady 1.5M/s with 2 million orders and 10 gateways: from 41 s to 69 s, resident memory went from 771 to
  774 MiB in a replica, 324 to 325 in a gateway and 580 to 581 in a publisher. The run had 6 million busy replies and an election,
  and its check failed one promise, the feeds' catch-up. Two unchecked runs with 8 gateways collapsed too, with the history's writer
  waiting up to 0.9 s for the disk.
- One partition, one session, 1.5M/s: p99 0.52 ms on a quiet host without Aeron beside it; 1.23 and 0.80 ms around Aeron's 0.18 ms;
  on a noisy host, over 1% busy beside Aeron's 25 ms.
- The failover, overload and matcher rows of `docs/performance.md` are the only runs of those on this code. They came from a script
  with the steps of the `benchmarks/` commands that defers the checks to the end.
- Simulator: of seeds 1-20,000, seed 12813 failed on a fault of the monitor (`check-reviews.md`). Seeds 1-25,000 pass on 0cd8c3b.

## After write pacing and the second benchmark series on separate machines

30 s surges at 1.5M/s with 2,500 subscribers, in ms. The baseline (unchecked) alternated with 8ddf13e (clean), on a contended host.

| Commit | p50 | p99 | Busy | The floor's p99 | vCPU wait, s |
|---|---|---|---|---|---|
| `baseline` | 2,726, 4,833, 4,313 | infinite | 36%, 33%, 34% | | 72, 99, 84 |
| 8ddf13e | 2.16, 4.16, 1.53 | infinite, infinite, 4.00 | 1.2%, 6.1%, 0.002% | 1.85, 7.46, 1.54 | 112, 211, 45 |

To rule out a regression, 84c9df0 then alternated with bd0ee0c in unchecked 16 s surges on another host. Only the first pair was contended.

| Commit | p50 | p99 | Busy | Feed staleness p99 |
|---|---|---|---|---|
| 84c9df0 | 1.95, 1.37, 1.16 | 12.4, 2.62, 2.50 | 37,343, 0, 0 | 326, 128, 131 |
| bd0ee0c | 1.47, 0.98, 1.32 | 3.46, 2.03, 2.81 | 223,518 (before the peak), 0, 0 | 114, 113, 113 |

The one-machine figures of docs/performance.md are from a third host and bd0ee0c, mostly by a script with the steps of the `benchmarks/`
commands that defers the checks. Two runs came first, planned as warm-up: a 15 s surge with 1.3% busy replies, and the sync mode run.
The host was contended again during the feed runs. The ITCH run there had a p50 of 6.9 ms, a p99 of 65 ms and over 1% busy orders.

Not remeasured: the 50,000 subscribers on one machine, the hot symbol, the day-long matcher run, p99.9 per input, the sustained peak,
and the FIX rows other than the first. One partition with four sessions at 2.0M/s had a p99 of 5.3 ms, against 0.71 ms earlier.

That was a [regression](disk-writes.md#a-quarter-was-too-early), so this row and the surge ran again on 5eea7e0, on a fourth host, after a
20 s warm-up surge with a p99 of 9.7 ms. The docs have those runs. All six surges checked clean.

| Commit | p99 | Worst second | Busy | The floor's p99 |
|---|---|---|---|---|
| bd0ee0c | 2.44, 3.37, 2.81 | 2.89, 10.6, 4.79 | 0, 9,419, 0 | 1.46, 1.34, 1.57 |
| 5eea7e0 | 5.18, 2.66, 2.19 | 11.4, 3.60, 2.55 | 8,809, 0, 0 | 1.35, 1.25, 1.15 |

## Without nice 19

`baseline` (unchecked), 25c2a03 (clean) and the floor alternated in 30 s surges. Times are in ms. Steal time is that of the load for the
baseline, and of the whole command for 25c2a03.

| Commit | p50 | p99 | Busy | The floor's p99 | Steal, s |
|---|---|---|---|---|---|
| `baseline` | 497, 71, 358 | infinite | 35%, 24%, 31% | | 89, 1, 17 |
| 25c2a03 | 1.37, 0.64, 0.89 | 10.8, 2.18, 2.84 | 71,840, 0, 400 | 0.96, 1.27, 1.11 | 126, 2, 11 |

One run each of the 5,000 subscribers, the killed and the frozen primary, ITCH and FIX followed, all clean. The docs have the first four.
FIX had a p99 of 5.9 ms and 0.2% busy replies. Earlier on this host, with nice 19, it had 3.8, 4.0 and 6.7 ms, and twice over 1% busy with a
fourth gateway. The 2.11 ms in the docs are from bd0ee0c on a quieter host. Also earlier: ITCH 13 ms, and 137 and 138 ms for 5,000 subscribers.

After the fixes of the fourth promise check, three more surges alternated with the floor on fe09b6e. Their
lower p99 is probably due to less steal time, because neither fix speeds up the order path.

| Run | p50 | p99 | p99.9 | Maximum | Worst second | Cancels' p99 | The floor's p99 | Staleness p99 | Catch-up | Steal, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.65 | 1.74 | 3.76 | 16.9 | 3.39 | 1.74 | 1.22 | 116 | 678 | 1 |
| 2 | 1.34 | 4.11 | 8.00 | busy | 8.54 | 4.11 | 1.26 | 119 | 659 | 12 |
| 3 | 0.77 | 1.93 | 4.41 | 16.3 | 4.86 | 1.93 | 1.51 | 114 | 788 | 2 |

All three checked clean, and runs 2 and 3 had under 0.01% busy replies. They are the first release's figures, and host B of docs/performance.md.

## With synced journals and the order age limit

`benchmarks/surge`, 34.9 million requests per run. Times are in ms. Host A of docs/performance.md is the third series of
[compact-journal](compact-journal.md#the-surge), with the change of 97d9ebea. That file also has the worse runs of earlier versions.

On host C, the first release alternated with 97d9ebea, both unsynced. vCPU wait covers the whole command, check included. The p99 was always infinite.

| Commit | Busy | p50 | Cancels' p50 / p99 | Longest gap | Staleness p99 | Catch-up | Check | vCPU wait, s |
|---|---|---|---|---|---|---|---|---|
| d91f78b | 60.5% | infinite | 315 / 5,665 | 1,354 | 1,513 | 2,021 | `FEED_CATCH_UP` failed | 1,144 |
| 97d9ebea | 76.1% | infinite | 195 / 3,752 | 430 | 2,308 | 794 | clean | 1,554 |
| d91f78b | 32.6% | 33.1 | 20.4 / 1,074 | 73 | 482 | 774 | clean | 1,175 |
| 97d9ebea | 60.3% | infinite | 30.2 / 440 | 54 | 564 | 638 | clean | 607 |
| d91f78b | 21.5% | 19.3 | 15.0 / 192 | 40 | 621 | 863 | clean | 569 |
| 97d9ebea | 37.8% | 14.7 | 9.5 / 117 | 48 | 361 | 864 | clean | 591 |

No request was unanswered, and no cancel was refused. In the last pair, whose vCPU waits are close, the first three seconds at 150,000
messages/s had no busy reply on d91f78b, and 155,000 on 97d9ebea. This series says nothing about a quiet host.

On host D, 2d0124d8 ran three pairs of an unsynced and a synced surge. All six checked clean, with no unanswered request and no refused cancel.
Steal time is from `/proc/stat`, over the whole command; the pairs' vCPU waits were 54, 793 and 791 s.

| Synced | Busy | p50 | p99 | Cancels' p50 / p99 | Longest gap | Staleness p99 | Catch-up | Steal, s |
|---|---|---|---|---|---|---|---|---|
| No | 0.175% | 1.88 | 4.68 | 1.88 / 4.66 | 52 | 125 | 639 | 20 |
| Yes | 1.014% | 5.89 | infinite | 5.87 / 14.4 | 30 | 183 | 651 | 33 |
| No | 58.5% | infinite | infinite | 29.6 / 458 | 74 | 464 | 655 | 427 |
| Yes | 50.1% | infinite | infinite | 26.2 / 90 | 84 | 315 | 621 | 367 |
| No | 39.7% | 19.5 | infinite | 11.4 / 97 | 116 | 537 | 797 | 390 |
| Yes | 53.2% | infinite | infinite | 27.2 / 101 | 57 | 411 | 773 | 400 |

In the first pair, the first second had 12,940 of the unsynced run's 61,145 busy replies, and 7,470 of the synced run's 353,657. Most others came in
bursts during the peak, of up to 16,283 and 91,974 per second. No run on host C or D had under 0.01% busy replies, and neither host was quiet.

## The surge on five hosts

A cell lists its runs in order. "Withheld" is the CPU time that the hypervisor withheld during a run.

| Host | Version | p50, ms | p99, ms | Busy, % | Withheld, s |
|---|---|---|---|---|---|
| A, quiet | Synced | 3.7 | 7.2 | 0.013 | 5 |
| A, quiet | Unsynced | | 3.4, 2.5 | 0.009, 0 | 6, 0.3 |
| B, quiet | First release | 0.65, 1.34, 0.77 | 1.74, 4.11, 1.93 | under 0.01 | 1, 12, 2 |
| C, contended | Unsynced | infinite, infinite, 15 | infinite | 76, 60, 38 | 1,554, 607, 591 |
| C, contended | First release | infinite, 33, 19 | infinite | 60, 33, 22 | 1,144, 1,175, 569 |
| D, lightly contended | Synced | 5.9 | infinite | 1.01 | 33 |
| D, lightly contended | Unsynced | 1.9 | 4.7 | 0.18 | 20 |
| D, contended | Synced | infinite | infinite | 50, 53 | 367, 400 |
| D, contended | Unsynced | infinite, 19 | infinite | 58, 40 | 427, 390 |
| E, contended at times, 20 s | Third release, synced | 4.9, 8.0, 4.1 | 14.1, infinite, 12.7 | 0.79, 27, 0.78 | 14, 106, 12 |
| E, contended at times, 20 s | Synced | 6.1, 4.0, 6.9 | infinite, 10.2, infinite | 4.71, 0.13, 1.63 | 32, 11, 44 |

"Synced" and "Unsynced" alone are the second release. Hosts C to E alternated their versions. Only D and E ran with the gateway's time slice per socket read; A and C predate it.
The runs on A were not checked. The first release's first run on C missed the feed catch-up. The third release's three runs on E were inconclusive
about old books without a stale mark, which the second release does not check ([bug 124](bugs/124-late-books-in-a-surge.md)). The others checked clean.
On C to E, no request was unanswered and no cancel was refused. The third release has not run beside the first release on a quiet host.

On a contended host, the second and third releases refuse more orders than the first, even at a tenth of the peak rate: their 5 ms limit covers an order's whole wait, so the host's scheduling delay becomes `BUSY`.

## The redesigned order path

Surges of 12 to 20 s on 32 cores (AMD EPYC), in the order of the changes. Each row had its own host, so only the floor relates them. Only the first and last rows were checked.

| Commit | State | Gateways | Busy, % | p50, ms | Cores | Steal, cores | Floor's p50, ms |
|---|---|---|---|---|---|---|---|
| fbc91875 | Before the redesign | 8 | 42, 16, 18 | 37, 9.3, 7.4 | 26-28 | 4.3, 1.8, 1.2 | 1.6-3.6 |
| e44026ca | The new warm-up | 8 | 5.9, 2.5 | 7.3, 5.8 | 28 | 0.4, 0.1 | 1.5-1.7 |
| | | 6 | 6.4, 8.8 | 7.9, 5.0 | 25 | 0.5, 0 | 1.3-1.8 |
| | | 5 | 1.7, 1.0 | 6.6, 5.1 | 22 | 0 | 1.4-1.6 |
| ddaf9d58, with switches | Flush policy, direct I/O, acknowledgements to both peers, one slice | 5 | 13, 3.1 | 7.7, 4.7 | 22 | 0.5, 0 | 1.5-1.6 |
| bd06a629, with switches | One window, two slices | 8 | 2.1, 3.8 | 3.7, 4.1 | 27-28 | 0.1, 0.3 | 1.6 |
| | Eight slices, and four on backups | 8 | 0.27, 0.25 | 5.0, 3.8 | 26 | 0.3, 0.1 | 1.5-1.6 |
| 924c4070 | A quarter of the backlog | 8 | 2.1, 5.0, 0.98 | 5.0, 6.6, 4.5 | 26 | 0.7, 1.6, 0.5 | 1.5-1.7 |

d7052dd refused 37, 15 and 6.7% beside the first row, and 22, 7.2 and 4.6% beside the last. In the first series, the first run of each failed `FEED_CATCH_UP`, and d7052dd's second `QUEUE_LIMIT`.

With five gateways, the edge's threads were 98% busy and the slowest gateway's iteration took 2 to 3 ms at p99. An order waits for four such iterations, so fewer gateways save cores but cannot reach the floor's latency.

### Figures that the manual had before

A cell lists its runs in order. "Withheld" is the CPU time that the hypervisor withheld during a run.

| Release | Host | p50, ms | p99, ms | Busy, % | Withheld, s | Check |
|---|---|---|---|---|---|---|
| Third, synced, 20 s | E | 4.9, 8.0, 4.1 | 14.1, infinite, 12.7 | 0.79, 27, 0.78 | 14, 106, 12 | [Inconclusive](bugs/124-late-books-in-a-surge.md) about stale marks |
| Second, synced, 20 s | E | 6.1, 4.0, 6.9 | infinite, 10.2, infinite | 4.71, 0.13, 1.63 | 32, 11, 44 | Clean |
| Second, synced | A | 3.7 | 7.2 | 0.013 | 5 | None |
| Second, unsynced | A | | 3.4, 2.5 | 0.009, 0 | 6, 0.3 | None |
| First, unsynced | B | 0.65, 1.34, 0.77 | 1.74, 4.11, 1.93 | under 0.01 | 1, 12, 2 | Clean |

The synced default is slower, because each acknowledgement waits for two replicas to sync, and here all six share one disk. Where 367 s or more were withheld, the second release
refused 38 to 76% of the requests, and the first 22 to 60%. The [journal](benchmark-runs.md#the-surge-on-five-hosts) has those runs.

`benchmarks/failover FAULT 1500000 10`, one run each, all checked clean. The gap is the longest time in which a partition acknowledged nothing.

| `FAULT` | Gap, ms | Busy replies |
|---|---|---|
| `kill-primary` | 70 | 31,788 |
| `freeze-primary` | 54 | 23,095 |
| `stop-primary`, a planned handover | 6.9 | 4,118 |
| `kill-backup` | 6.3 | 847 |

With `LOAD_OPTIONS='--resting-orders 2000000' benchmarks/failover wipe-backup 1500000 36`, the wiped replica counted as a copy after 14.6 s, at a p99 of 3.8 ms.


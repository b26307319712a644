# The figures of release 0.4.0 on 32 cores

These are all runs behind the [manual's tables](../docs/performance.md), in order. None was dropped or repeated, and nothing was tuned between them.

## Method

Each series had a new virtual machine: 32 EPYC cores, OpenJDK 17.0.15, one ext4 disk with 80 GB free. Each commit ran its own `benchmarks/surge`, with a fresh seed and [its own generator and defaults](benchmark-audit.md).
A wrapper around `wex load` read `/proc/stat` at the start and end of the peak, which gives the cores that were busy and that the hypervisor withheld (steal).
*Busy* is `peak_busy_or_unanswered` over the requests that the peak offers. *Lag* is the generator's `send_lag_us`. Times are in ms, and ∞ means that over 1% of the peak was refused.

The floor is a C skeleton of the order path over TCP, with eight gateways, eight senders and real syncs on the same disk. It ran for 8 s after each pair, and answered everything. It writes only its journals.
The earlier releases were not checked, to save time.

## The surge

| Commit | p50 | p99 | Cancels' p99 | Busy, % | Lag p99 | Cores | Steal | Check |
|---|---|---|---|---|---|---|---|---|
| d7052dd | 5.90 | 21.5 | 14.6 | 0.95 | 0.93 | 27.3 | 0.53 | |
| 1dd056f9 | 4.69 | 13.8 | 13.4 | 0.172 | 1.83 | 27.1 | 0.80 | Clean |
| Floor | 1.58 | 2.83 | | | | 22.6 | 0.0 | |
| d7052dd | 7.24 | ∞ | 41.2 | 8.15 | 0.94 | 27.3 | 0.87 | |
| 1dd056f9 | 4.34 | ∞ | 141 | 8.87 | 0.45 | 27.2 | 0.18 | Clean |
| Floor | 1.52 | 2.80 | | | | 22.6 | 0.0 | |
| d7052dd | 3.95 | ∞ | 34.2 | 3.77 | 0.78 | 27.3 | 0.03 | |
| 1dd056f9 | 3.15 | 11.5 | 11.3 | 0.099 | 0.20 | 28.2 | 0.05 | Clean |
| Floor | 1.62 | 2.69 | | | | 22.6 | 0.0 | |
| d7052dd | 6.22 | ∞ | 175 | 18.4 | 0.85 | 26.5 | 0.02 | |
| 1dd056f9 | 5.88 | ∞ | 33.5 | 6.48 | 1.19 | 27.4 | 0.85 | Clean |
| Floor | 1.54 | 2.60 | | | | 22.6 | 0.0 | |
| d7052dd | 5.75 | ∞ | 15.6 | 1.29 | 0.91 | 27.6 | 0.55 | |
| 1dd056f9 | 3.58 | 9.58 | 9.57 | 0.046 | 0.28 | 27.5 | 0.20 | Clean |
| Floor | 1.59 | 3.41 | | | | 22.6 | 0.1 | |

The medians are 4.34 / 13.8 ms with 0.17% busy, against d7052dd's 5.90 / ∞ with 3.8%, and the floor's 1.58 / 2.80.
**The target was missed:** within 1.5 times the floor, under 0.01% busy, on 20 cores. The ratios are 2.7 and 4.9, on 27.4 cores.

Steal does not explain the worst run of either release. They fit the [host's throttling of the disk](disk-throttling.md), but the disk was not sampled in this series.

## With 3% of the CPU time withheld

A real-time thread on each CPU paused it at random, as `benchmarks/NoisyHost.java` does, for the whole of `wex load`. The cores include it. 53128918 has the product code of 1dd056f9.
**This host was contended too,** and took another 4 to 11% of the CPU time.

| Commit | p50 | p99 | Cancels' p99 | Busy, % | Lag p99 | Cores | Steal | Check |
|---|---|---|---|---|---|---|---|---|
| d7052dd | 15.5 | ∞ | 46.5 | 24.4 | 8.30 | 25.7 | 3.59 | |
| 53128918 | 10.6 | ∞ | 34.0 | 11.5 | 7.24 | 26.2 | 3.19 | Clean |
| Floor | 4.04 | 16.3 | | | | 22.7 | 1.8 | |
| d7052dd | 10.2 | ∞ | 29.6 | 11.6 | 6.25 | 27.1 | 2.00 | |
| 53128918 | 7.42 | ∞ | 24.8 | 3.03 | 6.70 | 27.1 | 1.76 | Clean |
| Floor | 3.40 | 16.9 | | | | 22.8 | 1.4 | |
| d7052dd | 9.50 | ∞ | 28.4 | 11.1 | 5.69 | 26.7 | 1.65 | |
| 53128918 | 7.96 | ∞ | 27.4 | 4.65 | 6.71 | 26.9 | 2.07 | Clean |
| Floor | 3.12 | 15.6 | | | | 22.8 | 1.3 | |

**The target was missed:** under 0.5% busy, and a p99 within twice the floor's. The disk was not throttled: a write took 0.3 to 0.6 ms in every 3 s of these peaks.

## Against the first complete version, unsynced, and at other rates

abf3561 does not sync before it acknowledges. **This host was heavily contended,** and its steal changed from run to run, so the rows compare poorly.

| Run | p50 | p99 | Cancels' p99 | Busy, % | Lag p99 | Cores | Steal | Check |
|---|---|---|---|---|---|---|---|---|
| abf3561 | 4,579 | ∞ | 10,486 | 39.1 | 5,939 | 22.2 | 4.36 | |
| f0258f44 | 15.4 | ∞ | 99.1 | 24.4 | 12.2 | 24.4 | 5.71 | Clean |
| Floor | 7.00 | 19.5 | | | | 21.8 | 3.0 | |
| f0258f44, 1.25 million/s | 3.78 | 26.4 | 19.2 | 0.754 | 2.73 | 26.5 | 1.31 | |
| abf3561 | 3,934 | ∞ | 4,747 | 36.7 | 707 | 26.1 | 1.27 | |
| f0258f44, `sync_before_ack=false` | 2.60 | 18.2 | 14.0 | 0.608 | 2.97 | 26.6 | 2.91 | |
| Floor | 1.78 | 8.43 | | | | 22.6 | 0.4 | |
| f0258f44, 1.75 million/s | 4.38 | ∞ | 29.5 | 4.88 | 1.04 | 27.7 | 0.22 | |
| abf3561 | 4,078 | ∞ | 4,952 | 36.5 | 409 | 26.0 | 1.83 | |
| f0258f44 | 11.2 | ∞ | 74.1 | 15.4 | 10.7 | 24.7 | 4.89 | Clean |
| Floor | 4.77 | 16.1 | | | | 22.2 | 2.4 | |
| f0258f44, 2.25 million/s | 184 | ∞ | 807 | 46.7 | 301 | 24.4 | 5.50 | |

**The target of 2.25 million/s was missed.** Of all runs at 1.25 million/s or more, only one at 1.5 million had under 0.1% busy and a p99 under 10 ms.
At 1.75 million/s the disk took 450 to 530 MB/s for 12 s, and then fell to 218 MB/s, at three times the time per write.

## One partition, beside Aeron Cluster

This section and the next two are of 970c43fb, on one host that withheld at most 0.03 cores from wex. `benchmarks/partition 1500000` alternated with `benchmarks/aeron-cluster`,
with `-Daeron.archive.file.sync.level=1 -Daeron.archive.catalog.file.sync.level=1`.

| Server | p50 | p99 | Cancels' p99 | Busy, % | Lag p99 | Cores | Check |
|---|---|---|---|---|---|---|---|
| wex | 1.61 | ∞ | 10.7 | 3.84 | 8.22 | 10.0 | Clean |
| Aeron Cluster | 121 | 784 | | | | 21.0 | |
| wex | 1.83 | ∞ | 9.47 | 4.14 | 4.71 | 10.1 | Clean |
| Aeron Cluster | 1.45 | 278 | | | | 20.0 | |
| wex | 1.04 | 3.77 | 3.76 | 0.040 | 0.23 | 10.0 | Clean |
| Aeron Cluster | 1.48 | 348 | | | | 20.0 | |

**The target, half of Aeron's p99, was met in one run of three.** Aeron Cluster answered everything; on another host its p99 had been 2.6, 5.0 and 338.
In wex's two bad runs the disk was fast (0.11 to 0.15 ms per write), and the generator's one sender ran 5 to 8 ms late. Whether that was the cause or an effect was not determined.

## FIX

One run of `benchmarks/fix 150000 12 wex quickfixj`. wex checked clean, and wrote 350 to 400 MB/s.

| Server | Acknowledged/s | p50 | p99 | Cancels' p99 | Busy, % | FIX cores | Messages/s per FIX core |
|---|---|---|---|---|---|---|---|
| wex | 135,291 | 7.74 | ∞ | 105 | 9.80 | 14.1 | 9,591 |
| QuickFIX/J | 149,925 | 0.58 | 1.95 | 1.95 | 0 | 11.4 | 13,098 |

**The target, QuickFIX/J's rate per core at the same p99, was missed:** 0.73 times, at an infinite p99.

## Harsher traffic, and a long peak

Single unchecked runs of `benchmarks/surge-variants` and `benchmarks/surge 1500000 180`. The long run wrote 52 GB, so a peak of five minutes would not have fitted the disk.

| Run | p50 | p99 | Cancels' p99 | Busy, % | Lag p99 | Cores |
|---|---|---|---|---|---|---|
| Bursts every 2 ms | 2.79 | 5.49 | 5.49 | 0.013 | 0.33 | 27.2 |
| Deep queues | 2.90 | 13.1 | 12.9 | 0.129 | 0.17 | 26.7 |
| 2,400 sessions | 5.45 | 19.2 | 18.5 | 0.245 | 2.14 | 28.8 |
| A peak of 126 s | 3.96 | ∞ | 39.0 | 3.53 | 0.20 | 28.0 |

In successive 18 s of the long peak, the disk took 488, 316, 556, 280, 522, 355 and 492 MB/s, at 0.17 to 0.23 ms per write in the fast intervals and 0.35 to 0.49 in the slow ones. That is the period of the [host's throttling](disk-throttling.md).

## After the first fixes of 0.5.0

`benchmarks/surge` on a new machine, alternated, each commit with its own generator. That of c99d415 keeps histories in memory, has six threads and six gateways, and refits its placement. Busy is of all requests, and steal is the mean over the run, check included.
No floor was run. Every check was clean.

| Commit | p50 | p99 | Cancels' p99 | Busy, % | Lag p99 | Feed staleness p99 | Steal |
|---|---|---|---|---|---|---|---|
| c99d415 | 24.5 | ∞ | 264 | 34.4 | 28.7 | 190 | 2.1 |
| 4059987d | 6.80 | ∞ | 32.8 | 4.69 | 4.50 | 1,168 | 1.8 |
| c99d415 | 4.05 | ∞ | 28.7 | 1.52 | 2.07 | 137 | 1.4 |
| 4059987d | 5.04 | ∞ | 30.3 | 2.83 | 3.84 | 313 | 0.5 |
| c99d415 | 3.06 | 9.43 | 9.44 | 0.014 | 0.42 | 116 | 0.1 |
| 4059987d | 3.28 | 18.2 | 15.7 | 0.71 | 0.51 | 181 | 1.0 |

The host's noise hides any difference in refusals. Staleness was worse in each pair. The generator's subscriber threads also left their sockets unread for 1.9 to 6.1 s, against 0.6 to 2.4, so the writing of histories may be the cause; that was not separated.

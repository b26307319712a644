# Where the surge's time goes

`benchmarks/surge-costs 1500000 30` on 32 EPYC cores, with all nodes and the generator on one machine and one virtual disk. The *floor* is a C program outside this repository with the same sockets, replicas and syncs, a busy loop
for the matcher, and no admission control, feeds or histories. It ran right after each run of this release. *Steal* is the cores that the hypervisor withheld. Times are p50 / p99 in ms, and a busy reply is infinitely slow.

Unless a section says otherwise, all builds had one generator: c99d415's, with its histories written during the run and its sessions placed as in d7052dd ([why](benchmark-audit.md)). c99d415 has six gateways by default, and this release eight.

## Before

Commit fb8cf2fe, alternated with c99d415, unchecked:

| Build | Steal | Requests | Busy, % | Cancels' p99 | A backup's sync | Feed staleness, p99 | Floor (its steal) |
|---|---|---|---|---|---|---|---|
| c99d415 | 0.48 | 4.5 / infinite | 3.5 | 31 | 1.5 / 10 | 127 | |
| fb8cf2fe | 1.50 | 5.9 / 39 | 1.1 | 17 | 2.2 / 8.3 | 275 | 2.2 / 6.6 (1.0) |
| c99d415 | 0.35 | 3.8 / infinite | 1.7 | 37 | 1.3 / 5.7 | 138 | |
| fb8cf2fe | 1.64 | 6.3 / infinite | 2.1 | 21 | 2.2 / 9.0 | 486 | 2.1 / 7.0 (1.1) |
| c99d415 | 0.09 | 4.1 / infinite | 2.9 | 30 | 1.2 / 5.5 | 126 | |
| fb8cf2fe | 0.02 | 3.3 / infinite | 3.1 | 30 | 1.2 / 5.7 | 385 | 1.6 / 4.7 (0.0) |

The last run, without steal, by stage on its slowest node:

| Stage | Time | Waiting for |
|---|---|---|
| The member's whole wait | 3.3 / infinite | |
| Inside the exchange, by the gateway | 2.5 / 27 | At p99, the gateway's window |
| Of that, from forwarding to the answer | 2.2 / 11 | |
| Of that, from sequencing until saved | 1.5 / 6.6 | A backup's sync |
| A backup's sync | 1.2 / 5.7 | The sync in progress, a CPU, and a disk that takes 466 MB/s. The floor's takes 0.5 / 0.85 |

| Threads | Cores, polling included | In the kernel, % | Waiting for a CPU, cores | MB/s |
|---|---|---|---|---|
| 8 gateways | 7.8 | 69 | 0.01 | |
| The generator's senders | 7.3 | 64 | 0.01 | |
| 6 replicas' loops | 6.0 | 29 | 0 | |
| 4 publishers' loops | 2.0 | 10 | 0.6 | |
| Journal writers | 0.7 | 85 | 1.3 | 107 |
| Output writers | 0.3 | 74 | 0.5 | 193 |
| All | 27.3 | 50 | 5.8 | 466 |

The slowest requests were last because they waited for others. Of that run's refusals, 70% had waited behind a gateway's window, 14% were for a stall, and 4% for the matcher.

### The machine can carry the refused orders

A diagnostic build has a queue limit of 29 ms instead of 5, so it breaks the promise and only measures. Runs of 20 s with 3% of the CPU time withheld, alternated and unchecked; no run's steal exceeded 0.03.

| Build | Busy, % | Requests | Cancels' p99 |
|---|---|---|---|
| fb8cf2fe | 0.80, 1.07, 0.92 | 3.6 / 25, 4.1 / infinite, 3.6 / 33 | 17.6, 18.6, 18.4 |
| Diagnostic | 0, 0.02, 0 | 3.9 / 18, 3.5 / 18, 4.1 / 18 | 18.2, 18.1, 18.0 |
| The floor | 0 | 1.7 / 14, 1.8 / 13, 1.7 / 15 | |

So the refusals made no cancel faster. Their causes were spread evenly: the gateways' sockets 18%, windows 16% and stalls 2%; the primaries' sockets 15%, matchers 19%, stalls 10%, and waits before the primary 19%.

## After

Each change's own gain is in its entry: [derived writes](deferred-writes.md), [the reports' encoding](report-encoding.md), [syncs](sync-latency.md), [the edge](edge-tail.md), [draining a burst](burst-drain.md), [admission](overload-detection.md) and [dating](exact-dating.md).

[The manual's table](../docs/performance.md#the-surge) has five runs of `benchmarks/surge` with commit 36dae423, alternated with c99d415 and all checked clean. Their medians:

| | p50 | p99 | Busy, % | Steal | Feed staleness, p99 |
|---|---|---|---|---|---|
| c99d415 | 4.2 | infinite | 5.6 | 0.35 | 127 |
| 36dae423 | 2.6 | 8.8 | 0.017 | 0.56 | 142 |
| The floor | 1.7 | 3.3 | 0 | 0.1 | |

The aim on a quiet host was 1.5 times the floor's p50, twice its p99, and under 0.01% busy. The medians are at 1.5 and 2.7 times, and only one of the five runs was quiet: it had 2.0 / 4.6 ms and 0.010%.
Staleness rose with steal, to 182 ms, and this release's runs left the subscribers' thread unread three to five times as long. It has two fewer shared CPUs and two more gateways; which of them matters was not measured.

One checked run of `benchmarks/surge-costs` with commit 3d681972, on another host with a steal of 0.02, refused 0.031%. The floor had 0.94 / 2.2 there.

| Stage | Time | Waiting for |
|---|---|---|
| The member's whole wait | 1.5 / 5.4 | |
| Inside the exchange, by the gateway | 0.99 / 4.9 | At p99, the gateway that has the largest session |
| From forwarding to the answer | 0.98 / 2.2 | |
| Of that, from sequencing until saved | 0.61 / 1.6 | A backup's sync |
| A backup's sync | 0.49 / 1.6 | The sync in progress, and a disk that takes 353 MB/s. The floor's takes 0.30 / 0.51 |

| Threads | Cores, polling included | In the kernel, % | Waiting for a CPU, cores | MB/s |
|---|---|---|---|---|
| 8 gateways | 8.0 | 68 | 0 | |
| The generator's senders | 7.1 | 68 | 0.01 | |
| 6 replicas' loops | 6.0 | 35 | 0 | |
| 4 publishers' loops | 1.7 | 9 | 0.3 | |
| Journal writers, which share one CPU | 0.65 | 79 | 1.8 | 156 |
| Zeros for the next segments | 0.09 | 58 | 0.1 | 85 |
| Output writers | 0 | | | 0 |
| The generator's histories | 0.3 | 25 | 0.2 | 110 |
| All | 26.3 | 54 | 4.2 | 353 |

Of its refusals, 82% had waited longest in a gateway's socket, and 16% elsewhere before the primary. None was for a window, a stall or the matcher.

### With pauses, and for longer

With 3% of the CPU time withheld, the manual's three checked pairs, of commit d653ac42, have medians of 0.41% busy against c99d415's 0.80%, and one pair was worse. **The aim of 0.1% is missed.** The p99 is 1.4 times the floor's.
Half of the refusals had waited longest in a gateway's socket, and none behind a window. With this release's own generator, and unchecked, three runs of 28 s refused 0.22 to 0.24%, and three of 20 s on another host 0.34 to 0.71%.

A peak of 120 s is in [deferred-writes](deferred-writes.md#measurements).

## What stands in the way

- **The remaining refusals are mostly real waits in a gateway.** After a pause, the gateway of the largest session drains its burst for longer than 5 ms. A write and its read cost [about 15 µs](edge-tail.md#the-cost-of-a-message), and no large item of its own code is left.
- **A replica drains at [2.4 times](burst-drain.md#what-stands-in-the-way) the surge's rate,** so a pause of over 10 ms still makes some orders wait for over 5 ms.
- **Steal moves the median by a factor of two or more,** and 26 busy cores draw more of it than the floor's 23.
- **A true overload still misses its aims.** At about three times the capacity, cancels' p99 was 0.4 to 3 s, with a generator that lagged itself, and one session's flood made 0.6 to 0.8% of the others busy. [Bug 415](bugs/415-late-acknowledgements-in-an-overload.md) is open.

## After the later bug fixes

Fixes between commits 2169e611 and 1ad3b3a4 changed the gateway's writes, the pause detection and the output log's checks. The checked surge of 30 s ran alternately, each commit with its own generator, and every run was clean.

| Commit | Cores stolen, mean with the check | p50, ms | p99, ms | Busy, % |
|---|---|---|---|---|
| 2169e611 | 0.71, 0.09, 0.81 | 4.0, 2.4, 5.5 | 12, 8.0, 22 | 0.082, 0.028, 0.55 |
| 1ad3b3a4 | 0.13, 0.21, 0.03 | 2.4, 2.4, 2.0 | 6.8, 6.5, 4.8 | 0.002, 0.020, 0.008 |

They show no cost. They show no gain either, because the earlier commit met more steal in two of its runs.

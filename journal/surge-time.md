# Where the surge's time goes

`benchmarks/surge-costs 1500000 30` on 32 EPYC cores, with all nodes and the generator on one machine and one virtual disk. The *floor* is a C program outside this repository with the same sockets, replicas and syncs, a busy loop
for the matcher, and no admission control, feeds or histories. It ran right after each run of this release. *Steal* is the cores that the hypervisor withheld. Times are p50 / p99 in ms, and a busy reply is infinitely slow.

All builds in a table had one generator: c99d415's, with its histories written during the run and its sessions placed as in d7052dd ([why](benchmark-audit.md)). c99d415 has six gateways by default, and this release eight.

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

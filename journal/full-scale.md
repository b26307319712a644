# The rate decision at full size

## Questions

One machine cannot hold 250,000 subscribers' sockets and packets, and one edge relay says nothing of three tiers or of the slowest of many hosts.

1. Where does the time go at 1.5 million messages/s with 250,000 subscribers at 100 ms, and which hosts are last?
2. Does the run check clean, also with faults at the peak?
3. Does a window that ignores pauses end the refusals of [half-idle small machines](small-machines.md)?
4. Do the fixes for the largest session's refusals and for late catch-ups, both found on one machine, hold behind real tunnels and stolen cores? Half the surge with 20,800 subscribers on 22 machines answers that.
5. Can the final code's day be checked for every subscriber, and what breaks first at 3 and 5 million messages/s? One machine saturates below 2 million.

The smallest cluster that answers them has 4 partitions, 8 gateways, 24 edge relays, 8 hosts of members and 18 of subscribers, with publishers and inner relays on shared hosts.
The subscribers' hosts saturated, so later runs have 36. Changes to the order path are tried first on 21 machines, at half the surge.

## Where the time goes

Both columns are from before this series' changes. The limit is the same path without a product: a C skeleton with real syncs on 32 cores, and bare datagrams on small machines, measured earlier on other hosts.
All times are in ms at the peak. A stage's cell is p50 / p99. For small machines it lists the median host, the one at the 90th percentile, and the last.

| | 32 cores, 2,500 subscribers (3fda334c, 20 s, unchecked) | 82 small machines, 250,000 subscribers (b765b9f3, 60 s) |
|---|---|---|
| **The limit** | 1.5 / 2.5, no refusal; its sync 0.44 / 0.69 | p99 15 to 18 with moves, 20 to 46 without |
| **A member's request** | 3.4 / infinite; 2.2% busy | p50 14, 17, 28; p99 infinite; 9.5% busy |
| In and behind the gateway | 2.7 / 12 | 7.9 / 28, 17 / 180, 41 / 381 |
| From the gateway to the partition and back | 2.4 / 7.9 | 6.8 / 22, 12 / 52, 12 / 52 |
| Replication | 1.4 / 3.6 | 2.9 / 8.3, 9.2 / 27, 34 / 147 |
| A backup's sync | 0.8 / 2.6 | 0.6 / 2.2, 0.7 / 3.9, 0.9 / 4.2 |
| A book's age at the edge relay | 12 / 30 | 34 / 80, 42 / 137, 45 / 156 |
| A healthy subscriber's staleness | | 343 / 1,826, 373 / 2,026, 377 / 2,138 |

| Cores of the median host | User code | Kernel, mostly sending | Waiting for the disk | Stolen (on the last host) | Packets/s in, out |
|---|---|---|---|---|---|
| The one machine of 32 | 13.2 | 14.3 | | 0.03 | |
| Members | 0.47 | 1.05 | under 0.1 | 0.15 (1.1) | 44,000, 48,000 |
| Gateway | 0.60 | 1.30 | under 0.1 | 0.17 (1.2) | 66,000, 75,000 |
| Primary | 0.78 | 1.22 | 0.34 | 0.20 (1.3) | 25,000, 30,000 |
| Backup | 0.79 | 1.15 | 0.35 | 0.11 (0.4) | 23,000, 31,000 |
| Edge relay | 0.78 | 1.21 | under 0.1 | 0.17 (1.9) | 47,000, 103,000 |
| 14,286 subscribers | 1.34 | 1.98 | under 0.1 | 0.57 (0.6) | 128,000, 74,000 |

The rest of each small machine's four cores was idle. Loops that poll count as computing. `benchmarks/surge-costs` and `benchmarks/hosts-report` print these figures.

**Why the last were last.**

- On 32 cores, threads waited 5.8 cores' worth for a CPU while 4.5 CPUs idled, and the sync took twice the limit's time beside 580 MB/s of writes.
- On small machines the order path mostly waited. Only 7% of the counted refusals were for the deadline. The others counted as queues: in sockets (35%), behind the window (24%), before the primary (21%) and for the matcher (12%).
  One of the two slowest gateways had lost 1.2 cores to the hypervisor. Two primaries and two gateways moved their work.
- The subscribers' hosts were saturated, and each subscriber sent five packets a second. The one host with half as many had a staleness of 144 / 343 and caught up in 764 ms.

The check found no loss and no false book in 70 million requests and 487 million books, against 11 of the 12 journals, but 994,970 late catch-ups. Digesting a journal took 130 to over 200 s.

## After the first changes

ecc496cc on 100 machines, which were quieter but partly older. Each of 72 subscriber processes preferred one edge relay, and the relays' hosts had the documented `net.core.rmem_max`.
A cell with three values has the median host or process, the one at the 90th percentile, and the last.

| | 170 s | 100 s, with faults |
|---|---|---|
| Requests: p50 ms, cancels' p99 ms, busy | 17, 34, 5.7% | 18, 42, 7.8% |
| Refusals for the deadline, of all requests | 0.01% | 0.15% |
| Longest gap, ms | 58 | 167 |
| From the gateway to the partition and back, p50 / p99 ms | 9.9 / 21, 10 / 22, 10 / 22 | |
| Replication; a backup's sync, on the median host | 4.1 / 9.9; 1.4 / 7.0 | |
| Healthy staleness p99, ms | 186, 285, 476 | 182, 235, 581 |
| Longest catch-up of a process, ms | 751, 1,113, not by the end | 801, 1,004, 1,731 |
| Processes with a catch-up over 1 s, or lagging books at the end | 13 of 72 | 8 of 72 |
| Check | None: it ran out of memory | Clean for all members and 3 of the 72 subscriber processes, against 9 of 12 journals |

Gateways computed for 0.65 cores and were in the kernel for 1.35; primaries 0.93 and 1.62; edge relays 1.09 and 1.61. So the order path still mostly waited, and nearly all that it refused would have met the deadline.
[The feeds' tail](fan-out-at-full-size.md) came from single slow machines.

The faults came 6 to 10 s apart: 20 ms of delay on a gateway and on a primary; a frozen backup; power loss on the hot symbol's primary, a gateway, an edge relay, and an inner relay with a publisher; and a gateway and a replica cut off for 5 s.
That replica had handed its role over before. The lost primary did not restart, because the script had not synced its copy of the cluster file; it now does. The lost relay's subscribers needed 1.2 to 1.7 s by the generator's measure.

**The check does not keep up.** 250,000 subscribers' digests of 100 s are 1.2 GB, and each sequence took eight bytes in memory. It now takes one, but a journal with all of them was still not digested after 240 s, against 100 to over 130 s with three.

| Half the surge on 21 machines that lost up to 1.8 cores, 30 s, unchecked | Busy, % | p50, ms | Cancels' p99, ms |
|---|---|---|---|
| 6a3cab7f, with 20,800 subscribers | 2.4, 1.8 | 17, 14 | 151, 56 |
| d7052dd, between those runs, without subscribers | 3.9 | 15 | 80 |

| The same on 16 quieter machines, 25 s, no subscribers | Busy, % | Of the host with the largest session; of the others | p50, ms | Cancels' p99, ms |
|---|---|---|---|---|
| 1f3a0e57f, with [two later reverted changes](pause-backlogs.md) that lower the refusals | 2.2, 4.1 | 6.9, 1.8; 0.08 to 0.66, but 15 on a host that lost 2.5 cores | 14, 15 | 30, 1,140 |
| d7052dd, between those runs | 0.33 | 0.47; 0.07 to 0.49 | 13 | 27 |

**So on quiet small machines the order path is worse than the last release's.** Waits in gateways' sockets are 60% of the counted refusals, and the largest session's host has most of them in the first run.
The probable cause, not yet traced: that session's socket is never seen empty, so its batches are dated from long before they arrived. [A trace](late-loops.md) later showed other causes.

## 32 cores, after all changes

53eea81d4, 20 s, checked clean. The quietest and the most contended of [three runs](../docs/performance.md#the-surge), beside the skeleton that ran right after each. A cell is p50 / p99 in ms.

| | 0.2 cores stolen | 1.8 cores stolen |
|---|---|---|
| The limit | 1.6 / 2.9 | 1.8 / 7.9, with 0.3 stolen |
| A member's request; busy | 3.0 / 8.4; 0.03% | 4.9 / infinite; 7.5% |
| In and behind the gateway | 2.2 / 5.7 | 3.1 / 40 |
| To the partition and back | 1.8 / 4.5 | 2.1 / 15 |
| Replication; a backup's sync | 1.2 / 3.5; 1.1 / 3.8 | 1.3 / 8.7; 1.1 / 8.7 |
| Cores in user code, in the kernel, and waiting for a CPU | 12.3, 11.8, 3.1 | 13.4, 10.6, 4.1 |

The quiet median is within twice the limit. In the way are the sync, at over twice the skeleton's 0.46 ms, and the six gateways, which use 5.9 of their 6 cores. Without slack they drain a pause slowly: in the contended run, 57% of the counted refusals waited for the window.

## The release at full size

1dd056f98 on 109 machines, which lost far more CPU time than those of the earlier series, so the series do not compare. The second run with faults is f0258f449, which differs in the checker and the memory plan.
The exchange had 12 gateways and 3 spares, because half the surge had [saturated four](late-loops.md). A cell with three values has the median host or process, the one at the 90th percentile, and the last. Times are in ms.

| | 170 s | 170 s again | 130 s with faults | 130 s with faults again |
|---|---|---|---|---|
| Requests: p50, cancels' p99, busy | 19, 82, 5.3% | 24, 133, 9.1% | 28, 327, 18% | 27, 867, 14% |
| Cores stolen from gateways | 0.43, 0.92, 0.97 | 0.55, 1.2, 1.5 | 0.63, 1.5, 2.1 | 0.58, 1.3, 1.3 |
| Cores stolen from edge relays | 0.28, 0.79, 2.5 | 0.31, 1.3, 2.1 | 0.35, 1.3, 2.2 | 0.38, 1.5, 1.7 |
| Healthy staleness p99 | 267, 565, 1,468 | 283, 589, 1,820 | 324, 1,020, 4,379 | 376, 721, 7,135 |
| Safety, for all members and subscribers against 12 journals | Clean | Clean | Clean | Clean |
| [Late catch-ups](bugs/610-late-catch-up-on-a-slow-edge-relay.md), in books | 499 | 20,046 | 4,677 | 20,382 |
| Late orders by the checker with [bug 605](bugs/605-one-clock-offset-for-two-primaries.md); by the corrected one | 16, traced to that bug | 1,203; none | 275; not checked again | not run; none |

The faults came 4 to 15 s apart: power loss on a replica of the hot symbol's partition, a gateway, an edge relay and an inner relay; 20 ms of delay on a gateway and on a primary; a frozen backup; and a primary and a gateway cut off for 5 s.
In the first run with faults, that replica had handed its role over before, and the cut came a second after the peak. In the second, it was the primary, but the delayed replica had become a backup.

| Where the time went in the first run | p50 | p99 |
|---|---|---|
| A member's request | 19 | infinite |
| In and behind the gateway | 11, 12, 13 | 45, 53, 57 |
| From the gateway to the partition and back | 8.7, 9.6, 9.7 | 34, 36, 38 |
| Replication | 4.4, 5.6, 9.3 | 12, 17, 29 |
| A backup's sync | 1.4, 2.3, 17 | 9.0, 26, 94 |
| Matching one input | | 0.03, 0.03, 0.03 |
| A book's age at the edge relay | 23, 29, 42 | 65, 98, 160 |

| Cores of the median host | User code | Kernel | Waiting for the disk | Packets/s in, out |
|---|---|---|---|---|
| Gateway | 0.52 | 1.13 | 0 | 45,000, 51,000 |
| Primary | 0.86 | 1.36 | 0.32 | 45,000, 45,000 |
| Edge relay | 0.96 | 1.38 | 0 | 45,000, 144,000 |

Of 9.9 million counted refusals, 28% waited for the window, 34% before the primary or in its sockets, 11% in gateways' sockets and 7% for the matcher. 20% were for the deadline or a stall.
Every order needs its gateway, its primary and a backup at once, and each kind had a machine that lost a core or more. Sessions moved 42 times in the first run, and that did not remove the refusals.

**More machines do not help on such hosts.** At 3 and 5 million messages/s, 1.9 and 2.4 million a second took effect, and every request was answered. The window and the sockets refused most, as above; the worst gateways lost 2.3 and 2.6 cores.
No size met the brief, so the least number of machines is unknown. More subscribers were not tried, since 250,000 already catch up late.

**Against the earlier releases.** In three alternations of the orders alone, this release refused a third to two thirds as much as d7052dd ([figures](../docs/performance.md#the-rate-decision)).
With half the surge and 600 sessions on four gateways it refused more, 18% against 10% in one pair, in which its worst gateway lost twice as many cores. The quiet comparison above could not be repeated, because no quiet machines came.

The check of one run takes 6 to 9 minutes, of which the slowest journal's digest takes about 4.

## Catch-up after the fixes

The question: with 250,000 subscribers, is any catch-up late without a fault, or when one relay is killed, frozen or loses power, and why?
One machine holds a twentieth of them, and has neither the tunnels' losses nor 10,400 simultaneous failovers. The first cluster was that of the release's runs.

**The aim is missed.** No run was clean. The best had one late subscriber among 350,000 catch-ups without a fault, and 1,200 with a frozen relay.

All runs have the surge of 1.5 million messages/s on 4 partitions and 12 gateways, for 30 to 80 s, on 108 to 146 machines. The exchange's hosts are in the order that they came.
From the third row on, the slowest subscriber hosts were left out, after a CPU test and again between runs. An edge relay fails 50 ms after the peak's end, and an inner one at the load's end.
The generator had a trace of each subscriber's events. Its catch-up times are upper bounds, without the check's allowance for its own delays.

| Code | Edge relays; subscriber hosts; hosts per relay | Fault | Catch-ups over 1 s; the longest, s | Late books by the check | Orders: p50 and cancels' p99 in ms; busy | Who was late |
|---|---|---|---|---|---|---|
| Before | 24; 36; 3 | None | 2,138; 5.3 | 42,933 | 13, 24; 0.4% | One subscriber host, which lost 1.2 cores |
| Before | 24; 36; 3 | A kill in the peak; a freeze 100 ms before its end | 7,742; 5.3 | 160,258 | 14, 32; 1.6% | The frozen relay's hosts, and starved ones |
| Before | 24; 54; 9 | Freeze | 5,629; 5.0 | 23,773 | 13, 28; 1.2% | The frozen relay's hosts |
| Bugs 1100-1102 | 24; 54; 9 | None | 1; 1.3 | **5** | 14, 34; 1.8% | A relay's lag rose to 838 ms |
| The same | 24; 54; 9 | Freeze | 6,212; 4.9 | 23,853 | 15, 38; 1.5% | The frozen relay's hosts, and one that lost 2.2 cores |
| The same | 24; 53; 53 | Freeze | 4,093; 4.7 | 61,229 | 14, 32; 1.7% | Saturated relays took 0.5 to 1.2 s for a login |
| The same | 24; 53; 53 | Kill | 1,060 on 42 hosts; 3.2 | 27,029 | 14, 32; 1.6% | The same |
| And more generator threads | 36; 55; 55 | None | 1,262; 5.4 | not run | 12, 49; 1.9% | One saturated subscriber host |
| The same | 36; 55; 55 | Freeze | 1,848; 5.2 | not run | 14, 65; 2.5% | That host had 1,350 of them |
| The same | 36; 57; 19 | Freeze | 2,593; 5.1 | not run | 16, 66; 4.2% | Another such host had 1,228 |
| The same | 36; 57; 19 | None, 80 s | 1,278; 7.5 | 3,951 without journals | 15, 69; 3.5% | That host had 1,270 |
| The same | 36; 55; 55 | Kill | 3,292; 5.3 | not run | 18, 121; 6.9% | Three saturated subscriber hosts; a fourth did not start |
| And bug 1103 | 36; 52; 13 | None | 1; 1.08 | no verdict | 16, 557; 11% | A relay that lost 1.8 cores lagged by 886 ms |
| The same | 36; 52; 13 | Freeze | 1,177; 1.7 | no verdict | 14, 121; 5.3% | The frozen relay's hosts |
| The same | 36; 52; 13 | Power loss, up to 0.5 s before the peak's end | 79; 1.3 | no verdict | 15, 141; 3.0% | Nearly all were slow readers, 60 on one host |

Two more runs lacked one to three subscriber hosts, and had 78 and 1,581 such catch-ups. The first seven rows were checked for all subscribers against 12 journals: safety was clean, and no order missed its deadline.
**The last three have no verdict on books or durability.** Their journals were digested, but the digests were lost before they were compared. Their histories alone show no violation, also of `DEADLINE`.
Five of the seven counts are too low, by 9 to 9,192, for [bug 1105](bugs/1105-shutdown-excuses-late-books.md). The machines lost more CPU time in the later runs, so the orders' figures do not compare the rows.

**Where the time went** in the last run without a fault, in ms. A cell has the median host, the one at the 90th percentile, and the last. Hosts' clocks differed by tens of milliseconds, which the books' ages include.
A catch-up's limit is the interval, the publisher's 10 ms and five hops of 1 ms. A slow reader's is two reads for ten long books and one for the wait.

| | Limit | p50 | p99 | Maximum |
|---|---|---|---|---|
| A healthy subscriber's catch-up | 115 | 84, 117, 132 | 147, 193, 226 | 196, 259, 663 |
| A slow reader's | 315 | 149, 182, 247 | 424, 459, 526 | 612, 726, 938 |
| A stalled one's | 115 | 90, 112, 126 | 184, 234, 251 | 452, 842, 1,081 |
| A book's age at the publisher | | 10, 39, 41 | 15, 58, 61 | |
| At the edge relay | 14 | 40, 59, 77 | 55, 118, 163 | |
| An order in and behind the gateway | p99 15 to 18, as above | 7.2, 12, 21 | 22, 119, 122 | |
| To the partition and back | | 6.1, 7.6, 9.0 | 17, 37, 37 | |
| Replication | | 3.6, 4.6, 4.6 | 8.2, 31, 31 | |
| A backup's sync | | 0.5, 0.7, 1.0 | 2.4, 8.5, 8.6 | |

| Cores of four | Busy | Stolen | User code; kernel, mostly sending; disk |
|---|---|---|---|
| Gateways | 1.9, 2.0, 2.1 | 0.1, 1.2, 2.1 | 0.6; 1.3; 0 on one host |
| Replicas | 2.1, 2.3, 2.3 | 0.2, 0.4, 1.5 | 0.8; 1.0; 0.07 on one backup |
| Edge relays | 2.1, 2.7, 2.8 | 0.1, 1.6, 2.0 | 0.8; 1.2; 0 on one host |
| Subscribers | 2.5, 2.7, 2.9 | 0.1, 0.3, 0.5 | 1.0; 1.5; 0 on the median host |

Up to the 90th percentile, subscribers mostly waited for their interval. The last were on relays that lost half of their CPU time. Of the counted refusals, 40% waited in sockets, 30% missed the deadline and 13% waited upstream; two gateways and a member's host had lost over a core.

**What was learned.**

- A relay's capacity depends on the hosts that it sends to, since the tunnels batch by peer. With 10,400 subscribers on 9 hosts, the median relay lost 230 datagrams in a run; on 53 hosts it lost 117,000, and on 55 with 6,900 subscribers none. So a plan now has a relay per 8,000.
- Few hosts per relay save packets, but put hundreds of failovers into one process. Real subscribers each have their own.
- The first guess for the slow failovers was [the count of timers](bugs/1100-silence-confirmed-by-21-timers.md), and the second the generator's threads. Both were real, but only a flight recording on those machines showed [the resolver](bugs/1103-thread-for-each-name-lookup.md), which addresses bypass.
- The check fits these machines. For 40 s, a subscriber host's digest took 9 to 23 s and 1.2 GB, a journal's with all subscribers 30 to 60 s and 2.2 GB, and the verdict 6 s and 0.9 GB. For 80 s, a journal's took up to 4.1 GB, so memory still grows with a run's length.

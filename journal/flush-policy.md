# One flush policy

The problem: gateways and the load generator took 16 of the surge's 27 cores. On loopback nothing limited their writes, so each loop ran flat out whatever its load, and
a faster loop only made smaller batches. Slow networks had a separate mechanism, with three constants fitted to one of them ([write pacing](write-pacing.md)).

All cluster figures are for half the surge on 16 cores: 750,000 messages/s, 300 sessions, 4 gateways, 4 sending threads and one partition. Other builds and clusters used the machine's
other 16 cores and its disk, so CPU time and write rates compare well, and latencies only within one table.

[Later changes](edge-latency.md) added time slices, and replaced the lowest round trip with the median.

## Where the time goes

A sending thread spent 54.5% of its samples in `write`, 9.1% in `read`, 4.2% in `epoll_wait` and 24% in its own and the library's code. So a write costs about 7 µs, and a read 2.

Could a call be cheaper? Two C threads with 75 sockets, an eighth of the surge, and a round every 400 µs; µs per call, two runs, on the sending side:

| Variant | Write | Read | `epoll_wait`, per read |
|---|---|---|---|
| As the JDK does it, on IPv4 | 3.6, 4.2 | 1.6, 2.0 | 0.32, 0.38 |
| On a dual-stack socket | 3.7, 3.2 | 1.6, 1.5 | 0.31, 0.28 |
| Reno instead of BBR | 3.8, 3.7 | 1.7, 1.5 | 0.39, 0.31 |
| Edge-triggered | 3.6, 4.1 | 1.6, 1.6 | 0.24, 0.26 |
| `send` and `recv` | 3.5, 3.2 | 1.6, 1.5 | 0.30, 0.31 |
| Sleeping between rounds | 4.8, 4.1 | 2.2, 1.8 | 0.45, 0.39 |

No option matters. The kernel's profile is flat: no function has 6%, and entering the kernel has 1.7%, which is all that io_uring could save.

**A native transport does not pay.** NIO's locks and layers are 1.5% of the sending thread, and the selector's 2%. One thread that wrote, polled and read 75 socket pairs took a median of
4.62 µs per pair with NIO, and 4.45 with Netty's epoll calls (seven alternated runs: 4.33-5.52 and 4.02-5.47). That does not justify native code in members' programs.

So only the number of writes can fall. With Zipf sessions it falls with the logarithm of the interval: 723,000/s each way in rounds of 150 µs, 479,000 at 500 µs, and 315,000 at 1.2 ms.

## Design

| Question | Options | Choice |
|---|---|---|
| What waits | All connections, for the next round; each until an interval after its own last write | Each, so that a quiet session never waits. [Below](#weighting-by-the-waiting-bytes) are the numbers |
| The interval | A budget of writes per second; proportional to the write rate | Proportional. Since the rate falls only logarithmically, a budget 10% too low makes the interval a quarter longer |
| A write's cost | Measured; a constant | A constant. A tunnel spends its part after the call, and a pause inside a call would lengthen every interval |
| Slow networks and peers | A switch at one round trip; a term in the formula | The term: the interval grows with the connection's lowest recent round trip |
| An idle loop under load | Spin; block in the selector; sleep 0.1 ms without watching the sockets | Sleep. Packets arrive every 15 µs, so a spinning loop never stops, and a blocked one costs each sender a wake-up |

Round-trip probes remain, because they also tell a gateway that a member accepts compressed frames. They now run on loopback too, and stop on an idle connection. That exposed a dependence:
a primary's count of running gateways relied on those probes to outlast its own step-down in a split. Its timeout is now three probe intervals instead of two.

The 1 ms timers of `LogStream` and `ChildLinks` stay. They limit how often a batch is built, which costs more than its write, and they must hold at write rates at which the policy delays nothing.
Without that of `ChildLinks`, and with four partitions on a crowded host, two inner relays made 1,570 and 2,820 writes a second instead of 610 and 1,120, at the same CPU time and with 3 ms less median staleness (one run each).
On small machines those packets would fall on the hosts that already set the feeds' tail. The policy could thin them out only with round-trip probes on the relays' links, which would also turn on compression.

## Measurements

The constants were switched every 2 s within one run, three times each, so that the variants share its noise. Cells are medians. The interval at full load is 2 ms unless stated.

| Variant | Gateways: cores, writes/s | Generator: cores, writes/s | p50, ms |
|---|---|---|---|
| No interval | 4.00, 385,000 | 3.99, 397,000 | 1.72 |
| The interval, spinning | 3.98, 289,000 | 3.97, 241,000 | 1.75 |
| The interval, and gateways sleep | 2.86, 269,000 | 3.98, 242,000 | 1.91 |
| 1.2 ms at full load instead of 2 | 3.28, 290,000 | 3.99, 274,000 | 1.93 |
| 3.5 ms | 2.45, 222,000 | 3.96, 205,000 | 2.62 |
| Sleeping 0.17 ms instead of 0.1 | 2.58, 246,000 | 3.99, 243,000 | 2.17 |

A second run, in which the generator sleeps too:

| Variant | Gateways | Generator | p50, ms |
|---|---|---|---|
| No interval | 4.00, 291,000 | 4.00, 525,000 | 4.17 |
| Sleep after an iteration without work (chosen) | 2.79, 260,000 | 2.71, 255,000 | 2.20 |
| Also after one shorter than 40 µs | 2.64, 241,000 | 2.63, 250,000 | 2.58 |
| Also after one shorter than 200 µs | 2.51, 240,000 | 2.60, 243,000 | 2.45 |

The guess was that a loop with an arrival every 5 µs would never find an iteration without work. It does, and that rule cannot throttle an agent that has a backlog.

Syncs on the shared disk hid the edge's own latency, so a third run was unsynced. A fourth, synced, had stalls of the disk in every variant, and gives only the cost.

| Interval at full load | Unsynced: cores of both | p50, ms | Synced: cores of both | Writes/s of both |
|---|---|---|---|---|
| None | 8.00 | 0.30 | 7.99 | 1,006,000 |
| 0.7 ms | | | 5.91 | 692,000 |
| 1.2 ms | 5.52 | 0.73 | 5.74 | 599,000 |
| 2 ms | 5.24 | 0.98 | 5.29 | 538,000 |
| 2 ms, spinning | 8.00 | 0.79 | | |
| 2 ms, sleeping 0.05 ms | 5.16 | 0.90 | | |

So the policy buys 2.5 of 8 cores with 0.4 ms on an otherwise idle path. Most of that gain is the sleep, which the interval only makes possible; 2 ms saves another 5% for 0.25 ms.
The unsynced run also had more busy replies with longer intervals (0.1, 0.8 and 4.3%), but its repetition had the most without any interval (15%).
The credit controller of that time refused in bursts, whatever the policy.

Capping the spin of every loop at 50, 15 or 0 µs left p50 at 1.42 to 1.47 ms, synced, and took the replicas from 3.6 to 3.5, 3.3 and 3.2 cores. At the peak, spinning buys nothing.

## Weighting by the waiting bytes

The first version had one interval for all sessions, on the strength of a wrong formula: `r / (1 + rT)` is the write rate if each *first message* waits for `T`. A Monte Carlo model of the
600 Zipf sessions showed that the three simple policies lie on nearly one curve, and that a fourth is far better at the median. Delays are for one direction, in µs.

| Policy | Writes/s | Mean | p50 | p99 |
|---|---|---|---|---|
| Rounds of 300 µs | 580,000 | 150 | 149 | 297 |
| The first message waits 300 µs | 500,000 | 200 | 224 | 300 |
| 300 µs after the last write | 639,000 | 116 | 106 | 296 |
| 800 µs after the last write | 430,000 | 356 | 350 | 791 |
| When the waits sum to 800 µs | 435,000 | 232 | 130 | 800 |
| **1 ms after the last write, or 3 ms divided by the waiting messages if that is less** | 445,000 | 221 | 124 | 952 |

Twenty sessions send half of the messages, so writing them often costs few writes and decides the median. The last policy needs only the buffer's length. On the cluster, unsynced, four times 2 s each:

| Interval at full load | Small batch | Cores of both | Writes/s of both | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 1.2 ms | Not weighted | 6.04 | 633,000 | 0.92 | 1.8 |
| 2.4 ms | 300 bytes | 5.64 | 549,000 | 0.88 | 3.0 |
| 2.4 ms | 600 bytes | 5.36 | 537,000 | 0.81 | 2.1 |
| **3.6 ms** | **300 bytes** | 5.17 | 488,000 | 0.81 | 2.0 |
| 3.6 ms | 150 bytes | 5.44 | 520,000 | 0.81 | 2.2 |

The round trip's term is not weighted, since a slow network needs few packets from a fast session too. A prioritized link's batch counts as at least 1,000 bytes, or a backup's acknowledgement would be delayed most.

## Small machines

Half the surge on 4-core machines with a round trip of 2 to 3 ms; 2 partitions, 4 gateways and 4 load hosts; unchecked. The round trip's term was then twice the lowest recent one, and the limit 1.7 ms.

| | Packets/s out of a load host | p50, ms | p99, ms, where finite |
|---|---|---|---|
| The rounds of [write pacing](write-pacing.md), one run | 36,000-38,000 | 11-15 | from 31 |
| This policy, three runs | 55,000-76,000 | 8-19 | 23-35 |

A tunnel queues above about 50,000 packets/s, so that was too many. The term is now six times the connection's lowest round trip ever, plus the lowest recent one, and sessions may wait 3.3 ms.
By calculation that gives the intervals that were tuned there: 2.4 ms for 75 Zipf sessions, and 0.35 ms for a gateway's two links. In simulation, 50 busy sessions at 3 ms make 25,000 writes a second. **It has not been measured on those machines.**
The recent round trip has the lower weight because on a saturated host it mostly shows the loops' own iterations.

## The whole surge, and other traffic

On 32 AMD EPYC cores with 8 gateways, synced, 12 s, unchecked, one run each, before the change above. The [C skeleton](direct-appends.md) had a p50 of 1.6 to 1.8 ms.

| Traffic | Cores: gateways, generator | Slowest gateway's iteration, p50 / p99, ms | p50 at that gateway, at the member | Busy, % |
|---|---|---|---|---|
| The surge | 7.7, 7.4 | 0.19 / 1.1 | 3.6, 4.9 | 10.5 |
| 3% of the CPU time withheld | 7.5, 7.2 | 0.15 / 1.1 | 3.2, 4.7 | 13.7 |
| Bursts every 2 ms | 7.0, 8.0 | 0.15 / 0.95 | 3.6, 4.9 | 5.2 |
| 2,400 sessions | 8.0, 8.0 | 2.3 / 4.8 | 5.7, 11.1 | 8.1 |

**The gain in cores does not carry over.** A write and a read cost 13 µs there, twice as much as on the Xeon of the other tables, so the loops rarely sleep. Switched within one run, the policy cut the
writes from 976,000/s to 786,000 and the cores from 16.0 to 15.1; 6 ms at full load gave 727,000 and 14.8. Latency and busy replies were the same within the noise, and about half of the orders waited for the gateway's window.
A policy that measures a write's cost would lengthen the intervals there, but the last figures show how little that would save.

At a tenth of half the surge, the policy raised p50 from 0.30 to 0.37 ms, in two runs. With deep queues, a checked run of half the surge had a p50 of 1.4 ms and 0.4% busy replies.
One FIX shard at 45,000/s was past its capacity with and without the policy (p50 8.1 and 9.1 ms; 20 and 14% busy).

With 10,000 sessions on 2 gateways at 150,000/s, the policy took gateways and generator from 4.0 to 3.3 cores at the same p50 of 1.1 ms. Synced runs had 0.04, 0.7 and 1.6% busy replies,
the last two while syncs on the shared disk stalled for up to 90 ms. Unsynced, p50 was 0.5 ms, the median second's p99 3.8 ms, and 0.1% were busy. The logins caused young collections of 76 to 113 ms in the gateways; none fell into the 13 s of trading.

A wrong guess: that larger batches would keep `ArrivalEstimator` from seeing the end of a backlog after a pause, and so cause busy replies. The gateway already dates an order no earlier than its deadline implies.

## Smaller changes

| Change | Before | After |
|---|---|---|
| The generator's threads round the times that they give their shared gap tracker, so that they write its cache lines less often | 2.9% of a thread at 5.2 µs per message, for sends alone | 1.8% at 3.7 µs |
| The generator warms up until its compilers are idle, not for 3 s | 118 compilations and deoptimizations in a run's first 4 s | 65; one run each, on a busy machine |
| A loop runs 32 timers per iteration, and the generator no longer visits every session each 20 ms | Not measured | 10,000 sessions on 2 gateways at 150,000/s: p50 0.9 ms, p99 5.9 ms, 0.04% busy |
| The feed's rate limits need no timer thread, which other timers now wake once per deadline | 0.15 cores in the surge | Not measured |
| Sessions are balanced at 7 µs per write and 0.8 µs per message, not 12 and 0.25 | Not measured | The four gateways' write counts were within 5% |

Subscribers have no warm-up of their own. They read their images before the run, and the generator's compilers took 0.01 to 0.02 cores at the peak.

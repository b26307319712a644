# Dating an order's wait

## Problem

A third of the surge's refusals were for a wait in a gateway's socket, in a primary's socket or upstream of it. The guess was that these orders had not waited, and were dated too early from
estimates. **On one machine that guess was wrong, and on small machines it is at most half right.**

## One machine

Temporary code gave all processes one clock, and sent the true time of each write beside the stated one. This is one unchecked run of half the surge on 16 CPUs, with two saturated gateways.

| Requests of 11.3 million, by their wait when the gateway read them | Over 2 ms | Over 5 ms |
|---|---|---|
| True | 1,583,000 | 200,700 |
| Charged | 1,565,000 | 199,200 |
| Charged, if all time off the CPU is left out | 1,563,000 | 198,900 |
| By the socket alone, as for a client without `WriteTime` (at least) | 2,764,000 | 552,900 |

The charge was too low by a mean of 14 µs at the gateway, and by 70 µs at the primary. So with the client library these waits are real. In 79% of those over 5 ms, two of the gateway's iterations were enough.

## Questions for small machines

One machine has no jitter and no tunnel that preempts the event loops. 14 four-core machines are the fewest that run half the surge as before.

1. Did the orders that are refused there for a wait in a socket really wait? Kernel receive timestamps bound each wait from below.
2. How much of the charged wait is time off the CPU, and how often does a hypervisor's pause appear as CPU time?
3. Which causes of refusals remain, beside c99d415 and d7052dd?

A second series asks whether sampling the sockets' readiness during long iterations helps there, and how the changed product compares with the two releases.

| Thousands of requests over 5 ms, in one run of fb8cf2fe with probes | Three gateways that lost up to 0.13 cores | One that lost 1.3 |
|---|---|---|
| Charged | 132 | 629 |
| A lower bound, from kernel timestamps | 38 | 363 |
| By the socket alone | 250 | 835 |
| The same, trusting every unread length | 249 | 811 |
| Charged, with only the CPU time of steps over 1 ms | 118 | 551 |
| Charged, with only the CPU time of all steps | 74 | 471 |

The tunnel delays packets by milliseconds, so a stated write time is early, and the bound is then the previous poll. A socket that is never empty explains 3% at most.

A second probe divided the time of the iterations for which a refused order had waited. They drained a burst of about 2,000 requests, which is 10 ms of traffic:

| Handling requests | 85 reads of members | 35 writes to links | Reports | 55 writes to members | The rest |
|---|---|---|---|---|---|
| 2.9 ms | 1.2 ms | 1.3 ms | 1.2 ms | 0.9 ms | 0.7 ms |

Those are means of four gateways, from the start of the first such iteration. The number of orders beyond a wait falls with about its square, so draining 30% faster would halve the refusals.

## Options

| Option | Result | Kept |
|---|---|---|
| Kernel receive timestamps | A read reports its last segment's time, and the kernel merges queued segments. On loopback they showed 79,000 of 148,000 waits over 5 ms. They would accept late orders, and Java needs native code for them | No |
| Draining each socket into a buffer of the node | It would make only backlogs over 32 KiB exact. On loopback those were 22 to 29% of the socket's bounds over 5 ms, and most had really waited that long. The rules for input that waits at the sender would stay | Not built |
| Counting the unread length | It existed, but moved only the queue limit's start. That was [bug 1012](bugs/1012-deadline-in-a-socket-that-is-never-empty.md) | Yes |
| A poll without reads every 0.4 ms of a long iteration | It dates a socket's first input, but a sample takes 20 to 55 µs. In four runs with periods switched on one machine, the socket's bounds over 5 ms fell from 1.5-2.6 times the true number to 1.5-2.1, but the true number rose in three. On small machines it gave 1.25 against 1.22% over 5 ms (± 0.17). bc402a23 has it | No |
| Read slices of 2 ms; reads of 16 KiB; reports in slices of 16 KiB | Switched every 200 ms on small machines: 1.02 against 0.86%, 0.89 against 0.98%, and 0.81 against 1.07% of the requests over 5 ms, each ± 0.17. With the last, probes' replies probably waited behind reports: refusals for a stall rose severalfold | No |

So `ArrivalEstimator` stays. Its rules cover input that waits at the sender, which no measurement at the receiver can see. Only a sender's own times replace them, and FIX has none.

Comparing true and charged waits also found two that were not counted: bugs [1011](bugs/1011-wait-before-a-links-write-not-counted.md) and [494](bugs/494-fix-pause-after-read.md#the-delayed-acknowledgement).

## Work and pauses

Any step over 1 ms counted as 1 ms, which was [too little for work](bugs/1010-long-work-taken-for-a-pause.md) and too much for a pause. It now counts for its thread's CPU time, which excludes steal.
That clock costs 0.7 µs, so a loop reads it once per millisecond.

| Gateways' steps over 1 ms, in one run | Number | Mean, ms | Mean CPU time, ms | With over 5 ms of CPU time |
|---|---|---|---|---|
| One machine | 626 | 2.0 | 0.08 | 2 |
| Small machines | 3,068 | 2.6 | 0.28 | 7 |

So few pauses appear as work. The change lowered the requests over 5 ms by 12% on small machines, and by nothing on the quiet large one.

**Preemptions of under 1 ms still count.** Leaving them out would remove another 15 to 38% on small machines. But they took about a sixth of a gateway's time there, probably for the tunnel that carries its own packets.
They are then a part of its speed, and an overload would queue for 6 ms while `queuedUs` said 5. The promise is 5 ms in an overload, as a member measures it.

## Half the surge on small machines

2 partitions, 4 gateways, 4 load hosts and 300 sessions, without feeds, for 25 s, alternated and unchecked. d7052dd's generator drove all three, because the releases refuse a later one.
These machines had a least round trip of 1 ms, the first series' 3 ms, and one backup lost 0.8 to 1.6 cores. Processors and steal vary between runs.

| | Busy, % | Cores stolen from the four gateways, in all | The load hosts' highest p50, ms |
|---|---|---|---|
| d2780b97 | 0.37, 0.16, 0.14 | 0.98, 0.67, 0.44 | 14, 11, 10 |
| c99d415 | 0.71, 0.15, 1.57 | 0.76, 0.53, 0.27 | 14, 14, 14 |
| d7052dd | 1.39, 1.92, 0.29 | 0.63, 0.90, 0.34 | 13, 14, 11 |
| d2780b97 with its own generator, once | 0.49 | 0.71 | 13 |

The median is a quarter of c99d415's and an eighth of d7052dd's, but the runs of one build differ by up to tenfold, and one pair with c99d415 was even. d2780b97 also has changes of the window,
the flush policy and the matcher, which this series does not separate. Two earlier runs were set aside when the series was restarted. In d2780b97's, with 6.2%, the logins began before one gateway was ready, so another carried two load hosts.
In c99d415's, with 6.3%, a gateway lost 1.6 cores.

**What remains.** 53% of the refusals were for a gateway's socket, 23% for its deadline, and 17% upstream of a primary. Three quarters of the gateways' own were at the one with the largest session.
With its own generator, a gateway sent up to 80,000 packets/s against 60,000. In the first series every build refused 10% or more of the requests at a gateway that had lost over a core.

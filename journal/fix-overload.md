# Floods and overload of a FIX shard

Two aims: a session that floods its shard costs only itself ([bug 21](bugs/021-flood-makes-others-busy.md)), and at three times the capacity 90% of the capacity takes effect, with
cancels' p99 under 50 ms. **The second is missed.** Throughput still falls ([bug 555](bugs/555-fix-throughput-in-an-overload.md)), though [no longer to nearly nothing](#scheduling-reads).

The runs have one synced shard, 100 Zipf sessions and a surge of 5 s. "EPYC" is an otherwise idle 32-core machine. "Xeon" is 16 cores of a machine whose other half was overloaded, where the same code's cost varied by half.

## Limiting reads

Only a third of a request's work is done when it is read; the rest follows its save. So the order gateway's time slice for reading does not bound an iteration.

| Option | Outcome |
|---|---|
| 2 KiB per iteration from a connection with expired input (before) | Enough on a fast CPU. At 300 µs per message, one read takes 5 ms |
| One quota for all connections, scaled until an iteration takes 1.25 ms | Passes the slow test. But small reads lose the batching: on the Xeon, 17,000 of 60,000/s took effect and cancels took 2.7 s, against 39,000 and 43 ms in an earlier run |
| A slice of 200 µs for a backlog and 1.25 ms for other input, converted to bytes at the loop's recent time per byte | Passes, and isolates a flood. In an overload, with iterations of 2 to 3 ms, the largest session got 8% of the loop for 19% of the traffic, and its cancels took 2.3 s |
| Also at least a third of a mean iteration's input | The table below. But with 6 shards at 150,000/s, one session sends 60% of its shard's traffic. After a pause it stayed behind for the whole run, because the time per byte includes an iteration's fixed cost of 300 µs |
| **A slice of 350 µs** | Kept. `FloodTest.shouldLetTheLargestSessionCatchUpAfterAPause` leaves 3,413 messages unread at 200 µs, and now passes. **Not measured on an idle machine** |

A backlog is also not read while 512 of its messages are unsaved. Otherwise a slow sync collects thousands, and all other orders wait while they are applied. That was not measured alone.

## Results

EPYC, with the slice of 200 µs, one run each, unchecked. "After" includes the [cheaper requests](fix-cost.md). Times are in ms.

| Offered per s | Before: took effect, busy, cancels' p99 | After |
|---|---|---|
| 30,000 | 29,700, 1.3%, 13 | 29,900, none, 12 |
| 45,000 | 26,200, 37%, 20 | 44,800, 0.5%, 19 |
| 60,000 | 38,000, 29%, 1,437 | 56,400, 7.0%, 30 |
| 90,000 | 29,500, 52%, 2,769 | 43,300, 44%, 64 |
| 120,000 | | 14,600, 64%, 346* |
| 150,000 | 600, 62%, 3,602 | 3,700, 65%, 1,381* |
| 20,000, and a flood of 250,000: the others' p99 and p99.9 | 6.9, 8.1 | 11.2, 14.3 and 10.2, 12.3* |

Runs with * had the early refusal that is described below. The CPUs of the "before" runs waited 24 s for their host, and the others 2 s, so part of the difference is the host's.
A finite p99.9 means that under 0.1% of the others were busy. The old code had that here too; it failed only on slow CPUs.

A suspected regression, 51% busy at 60,000/s against an earlier 9%, fits this curve: 60,000 was well past the capacity, where a small change of cost moves the share a lot. Its commit was not searched for.

## Scheduling reads

At 100,000/s on the Xeon, an iteration read every socket and took 4.3 ms. So nearly every order that passed admission expired after its save, at the full cost of an accepted one: 29,000 per second were saved, and 2,000 requests took effect.
These runs had one shard, 100 Zipf sessions and surges of 4 or 5 s, unchecked. Other loads used the other CPUs and the disk. "Memory" has the journals on tmpfs, to remove that disk.

| Change | Measure | Before | After | |
|---|---|---|---|---|
| All reads share a slice per iteration. Expired input is postponed until it is 10 ms old | Memory, `overload` profile at 100,000/s: took effect; median iteration | 5,900; 3.5 ms | 9,600; 0.8 ms | Kept |
| The same | Disk, 135,000/s: cancels' p99 | 1,631 ms | 117 ms | |
| In an overload, every session's orders are refused after 3 ms, not 5 | Memory, 100,000/s: took effect | 9,600 (slice of 400 µs) | 24,500, 25,100 (250 µs) | Kept |
| After 2 ms | The same | | 19,800, 17,400 (400 µs); 16,800, 17,700 (250 µs) | Not kept |
| After 2.5 ms | Disk, 100,000/s: took effect | 12,300 | 6,600 to 11,500 in six runs | No gain: slow syncs expire the orders |
| The links to order gateways are written first. An order waited there behind reports, uncounted by the queue limit | Disk, 35,000/s: p50, at the same CPU time | 9.8 ms | 6.1 ms | Kept |
| A wait at the sender counts toward the deadline only, as at an order gateway | Not measured alone | | | Kept |

A backlog that only took turns with other input starved the largest session: simulated cancels took 74 ms at twice the capacity. It is now due as if it were up to 20 ms old, which gave 19 ms. **The cost:** [several floods](#several-floods) could fill the slice. The simulator charges nothing after a save, so it shows no gain from the slice itself.

| Took effect per s; cancels' p99 in ms | 35,000/s | 70,000/s | 100,000 or 105,000/s |
|---|---|---|---|
| Memory, before | 32,900, 32,800; 21, 24 | | 2,100; 176 |
| Memory, after, but for the backlog's due time and the cap on its charge | 34,600, 34,600; 13, 12* | | 24,500, 25,100; 39, 34 |
| Disk, before | 28,300; 87 | 6,300; 72 | 700; 520 |
| Disk, final code, before and after that run | 27,000, 26,800; 26, 37 | 22,100, 16,300; 149, 125 | 8,400, 6,000; 337, 112 |

Runs with * had a slice of 400 µs and no limit of 3 ms. With 15,000/s and a flood of 250,000/s, the others' busy replies were 0.2 and 0.7% before and 0.2 and 0.4% after* in memory. On the disk, the final code had 3 and 11%,
and 2 to 3% at 20,000/s without a flood. So these runs do not show the aim of 0.1%.

## Several floods

Four sessions sent 1.2 million orders as fast as TCP allowed, and another 100 per second ([bug 962](bugs/962-fix-floods-make-others-busy.md)). The runs had no syncs, and 11 CPUs of a machine with a load average of 45 to 175.

| Floods got the share of one | The quiet session's busy orders | Duration of the floods, in its orders |
|---|---|---|
| Never (before) | 87%, 95%* | 562, 1,094* |
| While current input is queued | 19%, 29% | 489, 493 |
| **For a second after any current input** | 1%, 25%, 34%* | 654, 1,077, 1,503* |

In the runs with *, 5 to 10% were busy without a flood. With the second row, current input finds the slice taken and waits one more iteration, which two floods have made long. The third keeps iterations as short as with one flood, but the runs
vary too much to rank the two.

## After a pause

At three times the capacity, a pause of 80 ms made every large session a flood. Floods got one read per iteration, converted to bytes at a rate that the other sessions' socket calls dominate. So they never caught up, and their cancels fell behind
without bound ([bug 1080](bugs/1080-fix-shard-stays-behind-after-a-pause.md)). Now a read counts 700 bytes more for its socket calls, and floods get the share of two.

A second fault cost throughput. Input was postponed once it was 2 ms old, which at iterations of 1.2 ms is all input that misses one slice. That is now 2.7 ms, orders are refused after 3.3, and the postponement is 20 ms.

One run of each build, with 100 Zipf sessions, journals in memory and 16 EPYC cores of a busy host. The new build's runs checked clean. The first row is of a cold JVM, and the host's speed varies twofold between runs.

| Took effect per s; cancels' p99 in ms | Before | After |
|---|---|---|
| 30,000/s | 26,600; 27 | 18,100; 34 |
| 90,000/s for 10 s, with a pause of 100 ms | 9,500; 1,932 | 12,300; 119 |
| 15,000/s, and a flood of 100,000/s | 14,630; 13 | 14,578; 15 |

## Serving connections in turns

The guess was that the classes themselves waste socket calls. The alternative reads every connection once per round, longest unread first, and lets the round lengthen with the load. For the last 3.5 ms before its turn, each iteration counts
a connection's unread bytes, so one read can refuse its old orders and accept its newest. It needs no postponement and no age for floods. The commit "Serve a FIX shard's connections in turns" has it, and the next one reverts it.

The host's speed varied twofold between runs: the same code at 90,000/s completed 48,400 and 15,600. So one process switched variants every 160 ms and counted the orders that it forwarded, which are about 60% of what takes effect.
One shard had 100 Zipf sessions, 16 EPYC cores and its journals in memory; the runs are unchecked. Its capacity was 20,000 to 45,000 messages/s, by the run.

| Orders forwarded per s | 40,000/s | 65,000/s | 90,000/s | 90,000/s, slower host | 100,000/s | Simulated, of a capacity of 7,000 |
|---|---|---|---|---|---|---|
| Before | 12,800 | 10,600 | 13,100 | 5,100 | 5,400 | 1,700 |
| Postponed for 20 ms, and replies held* | 13,000 | 9,100 | | | 6,000 | 2,300 |
| Also postponed from 2.7 ms, and refused from 3.3* | 14,600 | 14,000 | 20,400† | | 8,700 | 2,300 |
| The kept changes, but postponed for 10 ms | | | | 4,800 | | 3,300 |
| **The kept changes** | | | | 6,700 | | 3,400 |
| In turns, with the best and the worst of its settings* | 14,300, 12,500 | 14,700, 13,600 | 18,600, 13,800 | 7,000 | 8,100, 6,200 | 5,500, 3,100 |

Rows with * held a session's replies for up to 4 ms while it had unanswered requests. Alone that gained 5 to 20% in the simulator and nothing measurable here, so it was dropped. The run with † also had the floods' larger share.
At 35,000/s on the slower host, the old code forwarded 13,900, and the kept changes with 10 ms 13,400.
**With four cores of steal, the kept changes lost:** 6,400 against 6,900 at 22,000/s, and 5,400 against 6,300 at 30,000/s. Beside a flood they forwarded 3,900 against 3,600.

**Turns won only in the simulator,** which charges nothing for counting unread bytes or for waking a thread. On real CPUs, wake-ups took up to 21% of the loop, a fixed cost of each iteration. Short iterations date input finely but pay
that more often: with 0.7 ms, turns forwarded 16,600 of 50,000/s against the old code's 25,000. Taking waiting sockets out of the poll lost 12%. Turns also refused 291 orders per second of the other sessions beside a flood, against 52, in one run.
Delaying every current read by an iteration, for larger batches, lost a fifth to a half in the simulator.

## Leaving the excess unread

Each half of the aim can be met alone. These are runs of `SaturatedShardTest`'s load for 600 ms, with one seed. The capacity is 7,000/s, and 21,000/s are offered with 120 cancels. None of the changes was kept.

| Change | Accepted per s | Cancels |
|---|---|---|
| None | 3,100 | All within 31 ms |
| A connection whose input has expired is not read again | 7,500 | 73 unanswered |
| Only the five largest sessions are read | 10,800 | 64 unanswered |
| Expired input always waits for 20 ms, even if no other is queued | 2,500 | 29 ms |
| Expired input is read in slices of 700 µs and postponed for 30 ms, and large batches have no lower limit | 4,200 | 37 ms |
| Also, all input but the three largest sessions' is postponed | 3,400 | 14 ms |
| Also, a rotating 30% of the sessions instead | 3,200 | 17 ms |

A cancel can be answered only after all earlier bytes of its stream are read, and its answer follows their refusals. Reading all input takes 49% of the simulated thread, 6,300 reports would take 14%, and replication takes 10%.
That leaves about 10,700 socket calls per second for members and order gateways. The unchanged code makes 12,700, and has 1.6 orders in each write to a gateway, where the aim needs about 3.3.
Only large sessions send that many within the queue limit, and preferring them is the opposite of isolating a flood. The longer slice shows the same conflict. It applied only to input under 50 ms old:

| Slice of expired input | 350 µs (kept) | 700 µs | 1,250 µs |
|---|---|---|---|
| Simulated, three seeds: accepted of 21,000/s | 2,900 to 3,100 | 3,500 to 3,700 | 3,700 to 3,900 |
| Simulated, one session at 14,000/s: the others' busy orders | 1.6% | 7.0% | 8.5% |
| The same at 20,000/s | 1.4% | 1.7% | 22% |
| Real: orders and cancels forwarded of 20,000/s | 12,600 | 11,600 | 11,500 |
| Of 30,000/s | 11,800 | 13,400 | 11,600 |
| Of 60,000/s | 8,900 | 11,000 | 12,300 |
| Of 90,000/s | 3,400 | 3,300 | 2,100 |

The real rows are of one unchecked run that switched every 250 ms, on 11 CPUs of an overloaded host, with journals in memory. Even 20,000/s exceeded its capacity, so they show no gain, and say little about a quiet host.
With nearly all orders refused, the primary's thread there spent 36% in system calls, 20% applying, 17% parsing and 9% formatting. No Java method had more than 6%.

## What stands in the way

No schedule can reach the aim. A refusal takes about a fifth of a request's time at the capacity: 6 of 28 µs on a busy EPYC core. So at three times the capacity, refusals take over 40% of the thread before any socket call.
Their profile is flat: in a warm loop, parsing takes 0.7 µs, applying 1.2 and formatting 0.6. Neither the JVM's default trap limits nor removing the bounds checks gained more than that loop's noise of 25%.
Leaving the excess unread would keep the throughput, but its cancels are in the same stream. Preferring the largest sessions would too, since their socket calls are shared by most orders, but the small ones would get only refusals.

With the first scheduler, a refusal takes about 8 µs of the Xeon's thread: 2.3 to parse, 1.4 to apply, 1.1 to format, and the rest in socket calls and replication. A request at the capacity takes 28. So three times the capacity in refusals alone takes 85% of the thread.
Moving the members' sockets, parsing and formatting to two more threads would by calculation keep 75 to 80%, of a capacity that would double. The earlier estimate follows.

A refusal must be parsed, journaled with its ClOrdID, stored for resends, formatted and written. On the Xeon that took about 7 µs: 2.0 to parse, 1.9 to apply, 1.2 to format and 1.9 in the kernel. An accepted
request took 23 µs at the capacity. For 90% at three times the capacity, a refusal may cost 0.1 / 2.1 of that, or 1.1 µs. Not reading the excess would keep the throughput, but leave its cancels in the socket. So it needs more threads:
reading, parsing, formatting and writing are 70% of a refusal, and are independent between sessions. That was not built.

An order that expires after its save costs as much as an accepted one. Refusing an order at once if its wait plus the recent mean of the later waits exceeds the limit gave no clear gain, and was not kept:

| Took effect per s, and cancels' p99 | With | Without |
|---|---|---|
| Xeon, 60,000/s | 17,700 and 15,500 | 12,100 and 11,900 |
| Xeon, 90,000/s | 10,700 | 3,600 |
| EPYC, 60,000/s | 55,900, 32 ms | 56,400, 30 ms |
| EPYC, 90,000/s | 28,800, 34 ms | 43,300, 64 ms |

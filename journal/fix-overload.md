# Floods and overload of a FIX shard

Two aims: a session that floods its shard costs only itself ([bug 21](bugs/021-flood-makes-others-busy.md)), and at three times the capacity 90% of the capacity takes effect, with
cancels' p99 under 50 ms. **The second is missed.** At nearly twice the capacity, cancels now take 64 ms instead of 2.8 s, but throughput still falls.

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

## What stands in the way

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

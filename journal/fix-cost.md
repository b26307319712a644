# The CPU time and memory of a FIX request

The aim was as many messages per core as a QuickFIX/J acceptor that only acknowledges, at the same p99. **It is missed.** The machines are those of [fix-overload](fix-overload.md).

## Where the time goes

Xeon, one shard at 40,000/s. The primary took 23 µs per request: applying 34%, writes to members and order gateways 22%, their reads and the poll 13%, parsing 10%, formatting 7% and replication 7%. The kernel had 35% in all.
A backup took 11 µs, 8 of them to apply. So applying, which runs on three nodes, is half of a shard's time, and a snapshot's replay runs it once more on each. QuickFIX/J took 52 µs there.

The guess was that socket calls still dominated, as in [fix-load](fix-load.md). But a replay of the journal alone takes 6.6 µs per request, with a flat profile: each request touches a dozen hash table slots, order records and list nodes in
170 MB, and none has more than 6%.

## Changes

| Change | Measure | Before | After | |
|---|---|---|---|---|
| Prefetch an entry's slots and records in three passes | Replay, µs per request, switched every 500 entries of 5 inputs | 7.5, 6.5, 8.1 | 8.2, 7.4, 9.3 | Not kept |
| A ClOrdID's record holds its order and final status. A pending request needs no second table entry. Appends cache their page. Zeroing makes no native call | Replay of a million requests, interleaved in one process, with equal state hashes. The four were not measured apart | 7.5, 6.6, 6.8 | 6.1, 5.3, 5.4 | Kept |
| The same | State after that replay, MiB | 171 | 148 | |
| Writes to members follow the [flush policy](flush-policy.md) | The primary's writes per second at 40,000/s | 55,000 | 29,000 | Kept |
| FIX gateways block when idle, and are not pinned | Cores of 12 backups at 150,000/s, EPYC, with the changes above | 13.0 | 6.8, 7.0 | Kept |
| The primary no longer [polls its backups](fix-load.md#the-busiest-shard-alone) | Unsynced at 20,000/s, six runs each, in alternating threes: its cores; p50 in ms | 0.89-0.94; 0.4-1.6 | 0.82-0.86; 0.5-1.1 | Kept |

## Result

EPYC, 200 sessions at 150,000/s, 6 shards, one run each. All "after" runs had a defect that has been fixed since: the largest session [stayed behind](fix-overload.md#limiting-reads) after a pause, which is the likely cause of most busy replies.

| | Acknowledged or took effect per s | p50, ms | Busy, % | FIX cores | Per core |
|---|---|---|---|---|---|
| QuickFIX/J (p99 2.0 ms) | 150,100 | 0.57 | 0 | 11.1 | 13,500 |
| Before | 145,200 | 10.4 | 2.7 | 19.8 | 7,300 |
| After, `benchmarks/fix` | 132,400 | 7.7 | 203,000 orders | 14.3 | 9,300 |
| After, two more runs | 128,800, 118,100 | 8.2, 13.2 | 11, 16 | 12.9, 13.1 | 10,000, 9,000 |
| After, unsynced, the best and the worst of four | 144,700, 123,700 | 1.8, 2.8 | 2.4, 10 | 13.2, 14.0 | 11,000, 8,800 |
| After, one shard with 100 sessions at 45,000/s (p99 20 ms) | 44,800 | 5.5 | 0.5 | 2.8 | 15,800 |

After that fix, three shards on the Xeon at 60,000/s acknowledged 40,200 and 51,700, and the old code 47,700 in a run between them, which shows nothing. The second run found [bug 494](bugs/494-fix-pause-after-read.md).

## On 16 Xeon cores

Other loads used the machine's other CPUs and its disk. The first two rows are from one process that parses, applies and formats batches of 50 requests of 100 sessions; its state hash and messages' checksums stayed equal. Each is one pair of simultaneous runs.

| Change | Measure | Before | After | |
|---|---|---|---|---|
| Checksums, delimiters and digits by words of eight bytes, and a cache of the last timestamp | Parsing and formatting, ns per request | 2,760 | 2,321 | Kept |
| Tables use native pointers, free lists are an array, and ClOrdIDs are hashed by words | Applying, ns per request | 6,250 | 4,734 | Kept |
| The JVM's default trap limits | All of it, ns per request | 7,822 | 6,476 | Not kept: the first overload would discard compiled code |
| The primary sleeps up to 500 µs between iterations (commit b6509f6ee) | At 20,000/s: cores of the primary's and a backup's loop; p50 | 0.75, 0.37; 2.8-5.1 ms | 0.56, 0.27; 11-13 ms | Reverted: each slice of writes waited for a sleep |
| It seals and applies entries only every 400 µs | The same | 0.70, 0.33; 5.0 ms | 0.66, 0.27; 7.3 ms | Not kept |

`benchmarks/fix 75000` with three shards, for 12, 18 and 18 s, alternated with QuickFIX/J: 13,100, 12,000 and 11,300 per core against 17,700, 18,200 and 17,800, or **0.64 to 0.74 times**. The histories checked clean,
but 11 to 20% of the peak was refused. The old code was not run beside it, so this shows no gain overall.

The guess was that a request's own work decides this. It does not: a shard takes 1.5 to 2 cores at any rate from 20,000 to 35,000/s, because smaller batches fill the time with socket calls and wake-ups.
One shard at 35,000/s handled about 17,000 per core, which is QuickFIX/J's figure. So the next steps are to assign members to shards by load, and one native connection per shard.

With default settings and 20 sessions, the state had 45 MB after 0.3 million requests and 285 MB after 3.0 million, of which 45% were busy: 89 bytes each. A backup's restart took 15 and 46 s, and 23 and 28 s of CPU time,
on crowded CPUs (one run). It read 120 and 760 MB, so it still grows with the day.

## What stands in the way

- **The p99.** A request waits for three syncs in sequence, two in the shard and one in its partition. A shard's sync alone had a median of 1.7 ms with 18 nodes on one disk, and QuickFIX/J's whole p99 is 2.0 ms.
- **Uneven shards.** A hash assigns members, so the busiest of six shards gets 28% and is near its capacity, while the others pay for wake-ups: a backup takes 19 µs per request at 20,000/s, and 11 at 40,000. Four even shards would need about 11 cores.
- **One native connection per session.** One per shard would save about 14% of a primary's time, but needs flow control per session. It was not built.

## Memory and restarts

An accepted request with a random ClOrdID now takes about 20 bytes less, and a refused one 8 more. On crowded CPUs, where many are refused, the state grew by 97 bytes per request from 0.4 to 4 million.
The worst case by calculation is 103, so the 35 million requests for which `wex cluster plan` adds a shard fit a 16 GB host's default limit. The plan assumes that the hash spreads members evenly; the margin is 19%.

A restart was not changed. It loads the whole state, and replays the journal since the last snapshot. These are seconds, on CPUs with a load average of 50 to 80:

| Snapshot interval | Short day | Ten times as long |
|---|---|---|
| 8 MiB, `FIX=1 benchmarks/day-length 0.3 3`, before the changes above | 7.8 (CPU time 13.2) | 5.8 (16.0) |
| The default, 0.4 and 4 million, two nodes | 16.2, 14.9 | 25.8, 24.7 |

So the earlier [3.7 and 7.4 s](day-length.md#fix) did not repeat. With the default interval, the replay of up to two million requests is the larger part, and it is bounded. A shorter interval would cut it, but each snapshot rewrites the whole state,
on the disk that orders wait for. The load still grows with the day; only ClOrdIDs on disk or incremental snapshots would remove that.

A profile of one restart after 0.3 and one after 3 million requests shows how little that is. They took 8.4 and 23.7 s on crowded CPUs. In seconds of the main thread's CPU time, the warm-up took 2.2 and 4.2 for the same work,
the replay 1.0 and 3.1, and the snapshot of 221 MB 0.4. So the part without a bound grows by about 0.2 s per million requests, or 7 s for a full shard, if the file is cached.

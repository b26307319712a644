# From a synced entry to its reply

**Problem.** In the surge, fbc91875's backups had iterations of 3 ms at p99, during which they neither appended nor acknowledged. Matching took 80 to 110 µs per entry, against 60 in d7052dd.

## Acknowledging to both peers

A backup knew that an entry was saved from its own sync and the primary's, or from a second message of the primary. Now each backup acknowledges to both peers, and all three replicas take the same median (`Quorum`).
That is safe for the reason that the primary's count is: a backup acknowledges only a prefix of its epoch's primary, a position counts only in its own epoch, and only from that epoch's first entry. The primary's
message remains, for backups that cannot reach each other. Without syncs, nothing is sent, since the primary's copy precedes the entry.

It saves one hop whenever the primary's sync is the slowest of the three: tens of microseconds on one machine, which no run resolved, and half a round trip between machines. It costs a write per sync.

## Slices or a second thread

The loop matched up to 32 KiB, or 1,700 orders, between two polls. It now matches one entry or 4 KiB. With the other changes of that time, the backups' iterations fell from 3.0 to 0.5 ms at p99. In simulation, that alone
brought acknowledgements behind a matcher at twice its capacity within the queue limit ([bug 415](bugs/415-late-acknowledgements-in-an-overload.md)).

**One slice per iteration was too little for a primary.** With eight gateways and slow system calls, its iterations took 260 µs, and each appended as much as a slice. A backlog then never drained, and the full surge
refused 10 to 30% of its orders. Half the surge, with four gateways, hid that. Since 73fc4d32, a primary matched two slices, and now [a part of its backlog](primary-backlog.md). The full-surge figures of this entry and of [direct appends](direct-appends.md) precede that.

One partition at 1.5 million messages/s, unchecked, one run each. Neither host could carry that rate cleanly, and the primary still had one slice, which overstates the difference.

| Conditions | Second thread: busy replies | Slices only: busy replies |
|---|---|---|
| One session on 16 CPUs of a loaded host; the generator's thread was saturated | 21% | 34% |
| Four sessions on 32 CPUs, of which the hypervisor withheld three | 23% | 58% |

The matcher's thread was about 62% busy at that rate, and a loop that also matches has no room left. At half of it, a loop without polling takes 0.7 to 0.85 cores. So both stay: the thread where the host has
CPUs for it, and slices in the two-partition surge and on small machines.

The pipeline's slots already form a single-producer ring in each direction. Its monitor only lets the loop take over the matching in a drain, is otherwise uncontended, and did not appear in the profile, so it stays.
What changed is its bound: 16 KiB in up to 32 entries, instead of 8 entries of any size. By calculation, that was 80 µs of work for small entries and a drain of 1.2 ms for large ones, and is now 0.3 ms for both; it was not measured alone.
The drains that remain in steady trading are for metrics and for the primary's check of disconnected sessions.

## The cost per message

A journal of half the surge, 6.7 million messages, was replayed by several versions in one JVM, alternating every 4 MiB. Figures are ratios of thread CPU time in two rounds. Two copies of one version differ by up to 5%.
The matcher took 310 to 400 ns per message, and storing its reports 115 more.

| Change | Ratio | Kept |
|---|---|---|
| Unpack from a padded copy, with one bounds check per order and all offsets from one multiplication | 0.87, 0.88 of the matcher | Yes |
| The same without any bounds checks | 0.86, 0.85 | No |
| Look up a batch's symbols in one loop, so that their cache misses overlap | 0.95, 0.91 of the matcher | Yes |
| A four times sparser symbol table | 1.02, 0.99 of both | No |
| Unroll the reports' delta coding | 1.00, 0.96 of both | No |
| Compute its lengths before its stores | 1.02, 1.02 of both | No. The guess was that speculative store bypass is disabled; it is not |

Publishers run the same matcher, so the full surge has ten copies of each gain. `benchmarks/matcher`'s workloads, paired in the same way against d7052dd:

| Scenario | Inputs per entry | d7052dd, ns | Before these changes | After, with reserve orders and price bands added |
|---|---|---|---|---|
| `ONE_BOOK_1K` | 32 | 147 to 168 | 1.06, 1.12 | 0.89, 0.84 |
| `ONE_BOOK_1K` | 1 | 169, 180 | | 0.96, 0.92 |
| `ONE_BOOK_2M` | 32 | 356, 394 | | 0.98, 0.98 |
| `PARTITION_2M` | 32 | 256, 320 | | 0.98, 0.97 |

Packing from and into plain byte arrays took the primary from 74 to 52 ns per order, in a loop of its own.

In a running backup, storing, hashing and sending reports is a third of the time of applying an entry, and delta coding a tenth. Doing that after the reply would gain about 15 µs per slice, and on another thread
it would cost more CPU time in all. It stays on the loop, and now [follows the reply](burst-drain.md).

## Long peaks

A snapshot replays the journal on a background thread, which took 0.3 to 0.4 cores per replica in a lasting half surge with a quarter of the default interval. No garbage collection or other long safepoint occurred in those 30 s.
A replica still allocates an estimated 0.7 MB/s, so five minutes should have one or two young collections. Deferring snapshots in a surge, like compression, would free those cores. It was not done, because a replica that
restarts after five minutes of peak would then replay for minutes before it serves. **The p99 of a long peak on a quiet host has not been measured.**

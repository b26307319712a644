# Work that grew with the length of the day

**Problem.** A stress test found that six operations read or matched the whole day. Extrapolated to 875 million messages in a partition, an emptied replica needed 17 minutes, and `recover-partition` 20,
twice its own timeout, with the partition down.

## Results

`benchmarks/day-length 1 10`: 50,000 resting orders, and a snapshot after each 8 MiB. Three runs of each version, the last five alternated. The host had 16 CPUs and a load average of 40 to 85, so the wall times
vary by a factor of three; the bytes and CPU times are steadier. Up to 70% of the short day's messages got `BUSY`, and up to 26% of the long day's. Each row has one change behind it, except the recovery, which also starts a publisher.

| Seconds | Before, 1M | Before, 10M | After, 1M | After, 10M |
|---|---|---|---|---|
| Restarted replica | 4.9, 3.4, 6.8 | 6.7, 8.1, 8.0 | 2.4, 4.4, 4.8 | 2.7, 3.9, 5.8 |
| Emptied replica | 5.2, 3.6, 4.3 | 15.0, 20.7, 15.6 | 4.4, 3.8, 6.0 | 2.3, 3.8, 7.2 |
| Emptied publisher | 3.3, 2.5, 2.8 | 5.3, 7.2, 13.9 | 2.4, 2.5, 3.2 | 2.4, 3.5, 9.1 |
| `close` | 6.4, 2.5, 4.8 | 7.0, 5.6, 10.8 | 1.8, 1.5, 3.1 | 1.8, 3.7, 5.4 |
| `recover-partition --confirm` | 13.8, 12.3, 12.9 | 23.0, 18.4, 23.0 | 11.1, 13.3, 18.3 | 9.6, 17.7, 17.8 |
| A past day's reports | 1.9, 2.1, 1.9 | 7.7, 6.6, 11.9 | 1.8, 2.3, 3.5 | 1.3, 2.5, 1.6 |

| Medians | Before, 1M | Before, 10M | After, 1M | After, 10M |
|---|---|---|---|---|
| MB read by a restarted replica | 57 | 516 | 24 | 35 |
| MB read by an emptied replica | 24 | 1,634 | 24 | 50 |
| MB read by an emptied publisher | 21 | 175 | 22 | 44 |
| CPU seconds of `close` | 11.0 | 10.9 | 4.7 | 6.4 |
| CPU seconds of a past day's reports | 5.9 | 11.1 | 5.8 | 5.8 |

What remains is the replay since the last snapshot, which `snapshot_interval_bytes` bounds: up to 17 million messages by default.

## When a replica is ready

"Ready" was also the documented signal that another disk may be emptied. Three replicas that are each ready from a snapshot could be emptied in turn, and lose the day's history.

| Option | Result |
|---|---|
| Ready when it serves, and a second flag for operators | Every script that follows the earlier manual can lose data |
| Ready after the backfill, only faster | Still a time per message |
| **Ready if it has the history, or both peers do** | If two replicas are ready, one of them has the history. So the old rule stays safe, although the history can have one copy for a while |

Votes need no change: an election compares the journals' ends, and a replica has always voted and served before its backfill. It copies an old record when a reader needs it.

"Has the history" must be cheap too, or a cold start would verify the day before anyone is ready. A compressed segment is written from verified records and appears whole, so a start reads only their indexes and the raw segments.
It scrubs the rest once it is current. Damage at rest is therefore found minutes after readiness, no longer before it.

Missing segments are copied as compressed files, eight at a time, because only verified ones move to the archive. The repair of single records now ends at its segment: its 128 KiB would otherwise have created the next raw file,
and with it a chain of raw copies.

## Recovery

The source keeps a snapshot, and hard links to the compressed segments before it. Its peers start empty, so it is the only copy: a directory that lacks an old segment counts as if it had no snapshot.
A kept position before both snapshots, as after a long fork, still replays from the start. Segments in an archive are copied, which takes time per byte.

A restore starts from files that a manifest has verified, and a recovery from a damaged directory. So they share only the fork's inputs (`OperatorFork`), and no code was deleted.

With `--keep-tail`, open orders stay if no member can know of a later entry. A replica follows its reports with the applied position, so a gateway that has kept running bounds what its members saw. One that is down does not.

## Trades

| Option | Result |
|---|---|
| Scan all sessions' blocks for fills | Time per report, and the journal's order is lost |
| Files that the snapshot's replay writes | Off the order path, but an emptied replica lacks them |
| A pseudo-session with ordinary blocks | The least code. But 128 fills lie about 50 KB apart, and each read decompresses 64 KiB, so it reads the whole log |
| **Blocks of 32 KiB in the output log** | Replicated, repaired and backed up with it. Two more encoded reports per trade |

Output positions must agree with stored snapshots, so only a day whose first entry has version 4 records trades. Others are matched again, as before.

The first version sent the blocks through the admin channel. Exporting 242,000 trades took 3.5 s above the command's start, mostly for AES-GCM in a JVM that had not compiled it, which would also have stalled the replica's event loop.
With only the index on that channel, and the blocks as a follower's pipelined reads, it takes 0.5 to 1.6 s.

A past day's session is read through the index that replays use. Several sessions' reports have a common order only in the journal, so such a drop copy still matches the day, now once instead of twice.

## Publishers

ITCH sequence numbers depend on the whole day, and no snapshot has them. Replaying on a worker and then rebuilding the node from its checkpoint would have interrupted the books a second time.
Instead the ordinary replay runs unchanged, and a second matcher on the same loop starts from a replica's snapshot. Its books are published until the first is current and not behind it.
Maintenance commands wait for both, or a rolling restart would leave ITCH readers without a server.

`itch.log`, in blocks of 64 KiB, on the loaded host:

| | Ratio | MB/s |
|---|---|---|
| Zstandard 1 | 2.38 | 163 |
| **Zstandard -1** | 2.50 | 173-198 |
| Zstandard -10 | 1.68 | 417 |
| LZ4 | 1.84 | 343 |
| **Zstandard -1000, in a surge** | 1.00 | 1,950 |

Level -1 alone would cost four publishers half a core at the peak, so above 16 MiB/s blocks are only framed, and stay so. Two tests of slow disks rejected the first layout: an index write per block doubled the writes,
and a read per block starved replaying readers. The index is now in memory and written at a sync.

## FIX

`FIX=1 benchmarks/day-length 0.3 3`, one run each, in seconds:

| | Restarted, 0.3M | Restarted, 3M | Emptied, 0.3M | Emptied, 3M |
|---|---|---|---|---|
| Before | 7.0 | 18.8 | 8.1 | 42.2 |
| Early readiness | 8.1 | 6.0 | 8.7 | 17.2 |
| Also the older snapshot verified behind, a pipelined download, and an unpaced load | 3.7 | 7.4 | 3.9 | 5.6 |

**This is not constant.** A snapshot holds every used ClOrdID, 91 bytes for each that has no counter, and a start reads it twice. Packing hexadecimal digits, and keeping the final status in the ID's record, would save about
40% by calculation. Only IDs on disk behind a filter would remove the growth; that was not built. `wex cluster plan` bounds it instead, with a shard per 35 million daily requests.

## On a quieter host

`benchmarks/day-length 1 10` on 16 CPUs of their own, one run, in seconds after 1 and 10 million messages: a restarted replica 3.0 and 2.8, an emptied one 3.5 and 3.2, an emptied publisher 2.9 and 2.8, `close` 2.1 and 3.3,
`recover-partition` 10.1 and 11.3, and a past day's reports 1.4 and 1.8. So the recovery's growth above was the host's noise.

# Load, checks and speed of the FIX gateway

## Checking a FIX session

The checker compares native reports with the journal byte for byte. A FIX gateway assigns its own IDs, and keeps answers such as the
second one to a resent cancel to itself.

| Option | Outcome |
|---|---|
| Put every native field in a custom tag | Rejected: about seven more tags in every report, only for the checker, and hidden reports would still be gaps |
| A second history format and checker | Rejected: each promise would be written twice |
| **Translate FIX back to native records, and hash only the events' shared fields** | Kept. ExecID carries the report sequence, so the digests, the checks on many hosts and the replay without journals are unchanged |

The generator's ClOrdID encodes its request ID and both order IDs. A table of pending IDs would have forgotten a request at its busy
reply, which is when a later acceptance matters. The initiator is our own on Philadelphia's codecs, and is tested against QuickFIX/J.

Two mistakes. A FIX drop copy has no request IDs for native orders, which gave a false `REQUEST_INTEGRITY` violation in the first real
run. And raising the history version made the reader refuse version 1 until a released run was tried. Both have tests now.

## Faults

On 14 busy cores, with 20 FIX sessions and 5,000 to 15,000 messages/s: two `fix-failover` runs, and 361 random faults on all kinds of
node in six runs. No violation; four of the eight runs did not judge feed catch-up.
Four random runs had an acknowledgement gap of 7 to 29 s, traced below. No faults were injected at 150,000/s.

### The long gaps

The gap is measured per partition over all sessions, so a FIX outage cannot cause it while native sessions trade. Those four runs' files
were gone, so 40 s at 8,000 messages/s ran again, with 20 FIX and 20 native sessions:

| CPUs | Seeds | Longest gaps in s |
|---|---|---|
| 7 | 101 to 105, 121 | 2.3, 0.2, 1.3, 0.5, 2.3, 4.2 |
| 4, shared with 12 busy loops | 111 to 114 | 0.6, **19.6**, **14.9**, 0.2 |

In both long gaps, and in that of 4.2 s, a double fault had restarted two replicas of one partition, which then needs all three votes.
In seed 112 the slower JVM took 19.3 s to start and connect; the election followed 52 ms later, and the gateways had a primary after
0.4 s. That the four earlier gaps had this cause is an inference. No code changed: electing without the third replica could lose
saved entries. The documentation of the result line now says what the gap is.

## Speed

The aim was a p99 under 2 ms at 150,000 messages/s from 200 sessions on 32 cores. **It is missed:** the best runs had 3.2 and 3.7 ms.
Each row is one surge of 12 to 30 s. "Wait" is the time that the machine's CPUs waited for their host, start-up included.

| Series | Change | Shards | Took effect per s | p50, p99 in ms | Wait in s |
|---|---|---|---|---|---|
| 1 | First version, with two partitions and feeds | 4 | 20,000 | infinite | 541 |
| 1 | The same, without any polling | 2 | 6,200 | infinite | 78 |
| 1 | QuickFIX/J, on 13.0 cores | | 150,000 | 0.54, 3.3 | 43 |
| 2 | JIT warm-up and huge pages; FIX loops block and are not pinned | 7 | 149,800 | 1.48, 8.2 | 1 |
| 2 | FIX loops poll and are pinned | 4 | 150,000 | 1.42, 12.4 | 5 |
| 2 | The same | 2 | 55,000 | infinite | 0 |
| 3 | Apply every saved entry before reading again; logs leave the page cache | 2 | 132,000 | 13.4, infinite | 0 |
| 3 | The same | 5 | 150,000 | 1.47, 7.2 | 12 |
| 3 | The same | 6 | 150,000 | 1.02, 3.2 | 3 |
| 4 | A longer warm-up | 6 | 147,000 | 3.1, infinite | 415 |
| 4 | Blocking, without a warm-up | 3 | 128,000 | 46, infinite | 356 |
| 4 | QuickFIX/J; its single-threaded mode fell over 4 s behind | | 150,000 | 63, 4,260 | 647 |
| 5 | As in benchmark series 4 | 6 | 150,000 | 1.07, 3.7 | 33 |
| 5 | Blocking, with a warm-up | 3 | 146,000 | 5.7, infinite | 1 |
| 5 | QuickFIX/J, on 11.6 cores | | 150,000 | 0.61, 2.4 | 0 |

Only the exchange's runs of benchmark series 4 and 5 were checked; all four were clean. The warm-up and the huge pages were not measured apart.

**The collapse** of two shards looked like a cold JIT, but remained after the warm-up. The profile had requests and almost no reports.
An iteration read every socket but applied only one batch of the journal, so saved entries piled up, and that backlog made every session
busy. A busy reply is journaled and formatted too, so the shard never recovered. No test covers this: it needs several sessions that
outrun a real CPU.

**What remains.** A saturated primary takes about 14 µs a request: socket writes 27% and reads 11%, applying 27% (cache misses in the
order tables 11%), formatting 16% and parsing 12%. The busiest of six shards gets about 28% of the load, and its median iteration is 295 µs.
More shards do not fit on 32 cores, because backups have their own CPUs too. Not tried, in the order of their estimated gain:

1. One native connection per shard and order gateway instead of one per session, which removes up to half of the socket calls.
2. Formatting straight into the output buffer. That would leave the FIX library only the parsing.
3. Prefetching an entry's table slots before applying it, as the matcher does.

## The busiest shard alone

One shard with 33 sessions at 42,000 messages/s ran on 7 CPUs, with its primary pinned, polling and warmed up. The other 25 CPUs were
busy (load average 25 to 70), and the same code's p50 varied threefold between runs. The partition and all disk threads shared a few
CPUs, so the tails are mostly this setup's: 0.3% of the primary's iterations exceeded 1 ms.

| Change | Measure | Before | After | |
|---|---|---|---|---|
| Write fields in place, without `FIXMessage` | Formatting, µs a request, two profiles each | 1.6, 2.7 | 1.0, 1.1 | Kept |
| Overlap a request's cache misses; zero blocks without a native call | Applying, relative to the unchanged parsing | 2.8, 3.2 | 3.3 | Reverted: no gain |
| Write the native links before formatting replies | p50 in µs | 998 | 1,128 | Not kept |
| Also read the backups' sockets once more in each iteration | p50 in µs | 998 | 945 | Not kept |
| Poll the backups until one acknowledges | p50 in µs | 998 | 721 | Kept |

The last three were switched every second within one run, and are medians of eight seconds each. A backup acknowledges in 25 µs, but
the primary saw that only after a whole iteration, 130 to 250 µs later. A request now passes the event loop twice instead of four times.
Separate runs with that CPU layout agree: p50 was 1,458 to 2,059 µs in four runs before, and 789 to 1,220 µs in six after. The best of those had a p99 of
1.9 ms, the worst 33 ms; before, 6.3 ms to infinite. The runs after still had the prefetching (commit "Overlap the cache misses of a
FIX request").

Socket calls are now 60% of the primary's time, and the native links' 26%. Next would be one native connection per shard, and
assigning members to shards by load instead of by hash, which would cut the busiest shard's share from 28% to 17%.

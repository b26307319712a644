# Rebuilding a replica at the peak

The problem: with 2 million resting orders, a wiped replica was a copy again only after 36 s. The set-up is that of `disk-writes.md`:
one partition at 600,000 messages/s on six crowded CPUs. A backup was killed and wiped 12 s into a run of 30 s.

## Where the time goes

One run each, in seconds, with about 850 MB of journal and no snapshot yet:

| Part | Before | After |
|---|---|---|
| Two JVM starts: the command and the node | 2.2 | 3.0 |
| Warm-up | 6.0 | 6.0 |
| Opening the files and connecting | 0.3 | 0.3 |
| Catching up | 10.5 | 2.9 |
| **A copy again** | **19.0** | **12.2** |

Where there is a snapshot, downloading and loading its 53 MB takes 2.0 s.

Recovery waited for the state machine, which replays about 2 million inputs/s here. That wait only kept a lagging replica from
becoming the primary. It had a price: if the primary died meanwhile, the partition stayed down until that machine was back. Now a replica
votes and acknowledges once it has the journal, and candidacy and handovers check the backlog themselves. Alone, between two builds with
sparse segments, this took 23.2 s to 15.2 s.

Three alternating pairs with all changes, while the host grew noisier:

| | A copy, s | Ready, s | Busy replies of 19 million |
|---|---|---|---|
| Before | 21.0, 21.0, 23.7 | 23.7, 24.1, 27.2 | 127k, 113k, 236k |
| After | 14.4, 18.2, 17.8 | 25.6, 26.6, 29.9 | 58k, 151k, 342k |

The replica is ready about 2 s *later*, and in every run only after the load had ended: a replay that gets less than a core barely gains on
the peak. Five event loops, a warm-up and a snapshot shared six CPUs, so **these runs do not show whether a rebuild leaves the others'
latency alone**.

## The cost to the healthy replicas

With a snapshot, the new replica fetches the older logs too. The serving replica allocated 128 KiB per request. At 500,000 messages/s
and a snapshot every 400 MB, the primary had 11 collections of 2.3-3.9 ms during one rebuild, and none with pooled buffers. In a surge that
backfill is now limited to 32 MiB/s per log. The limit was not measured alone.

The warm-up used to run on the shared CPUs only, while the dead replica's own CPU was idle. It now avoids just the claimed ones. Six CPUs
are too few to pin, so this was not measured either.

## Not built

| Option | Would save | Why not |
|---|---|---|
| No warm-up when rejoining | 6 s | The replica's first reports and first failover would run in the interpreter |
| Copy the journal during the warm-up | up to 6 s | The warm-up's collections would pause a replica that counts as a copy |
| Snapshots four times as often | most of the catch-up | Every surge would pay for a second replay on each replica from its first seconds |

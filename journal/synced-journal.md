# Syncing by default, on any two journals

**Problem.** By default, a power cut to a replica set lost about 10 ms of acknowledged fills. With `sync_before_ack`, an entry needed the
primary's sync, so one 15 s sync there stopped the partition for 15 s. The event loop wrote the journal and synced the epoch itself, and each
journal sync needed two handoffs through it.

**Choice.** The saved position is the median of the three synced positions. The journal's ring buffer is also the queue of a thread that writes
and syncs until it has caught up, so nothing is copied and a batch needs no handoff. On real processes, with a preloaded library that delays
system calls, at 2,000 messages/s on a machine with a load average over 60:

| Fault | Longest gap, ms | Elections |
|---|---|---|
| None | 31 | 0 |
| The primary's syncs take 15 s | 22 | 0 |
| The primary's writes block for 15 s | 56 | 0 |
| Every sync takes 60 ms, and the primary is killed | 639 | 1 |

Without `sync_before_ack` the event loop still writes, because a backup may count the primary's copy only once that is written.

## Elections

| Option | Result |
|---|---|
| Do not wait for the epoch's sync, since every start asks both peers | Unsafe. The winner forgets the epoch in a crash, the voter's disk is emptied, the epoch is used again, and the voter's old disk returns with other entries of it |
| Add the candidate's own sync time to the timeout | One election only if both disks are equally slow |
| **Start the timeout after the sync, and count late votes** | One election with 0, 60 or 1,000 ms on either side |

A handover stores the next epoch before the primary steps down. Otherwise the backups would see no primary during that sync, and elect one.

## A failed sync

Linux marks pages clean when their write fails, so a restarted replica could read entries that its disk lacks. A start rewrites the journal from
the last successful sync. `synced-end` could not give that position, since it stays ahead while a damaged journal is fetched again, so it has a
third value. Evicting the file would need the C library and is only advice; it is done in addition, for the other files.

## What the simulator found

- The entry that fills the ring buffer was neither cached nor written, because the test for "cached" reserved room for an open entry. A reader
  took it for damage.
- Without `sync_before_ack`, a backup wrote each received entry separately. After a write had blocked, its backlog took a hundred more. It now
  writes once per iteration.

Truncation still blocks a backup's event loop for two syncs. It waits until the journal's thread is idle, so the disk has just responded.

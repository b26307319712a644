# The deterministic simulator

## Problem

A fault on real processes costs seconds, and a failure cannot be replayed. Bugs in elections and recovery need three or four
faults within milliseconds of each other.

## Design

Production code runs on a simulated `Platform` and `Disk`. A process runs only when it has a ready socket, a due timer or
remaining work, so idle time is free, and a missing wake-up shows as a stall. A seed costs about 70 ms of CPU: 12,000 seeds
took 216 s on four threads, with 526,000 faults, 117,000 elections, 18,000 truncations and 5,600 snapshot installations. The
profile is flat, so nothing was tuned.

The history checker alone notices a lost entry only if a client saw its report, and only at the end of the run. So a monitor also
reads the three journal files whenever a replica first applies an entry. It fails at the iteration that is wrong.

## What each change to the faults gained

| Version | Seeds with a truncation | Elections per seed | New failures |
|---|---|---|---|
| Crashes, pauses, partitions, disk faults | 7% | 4.5 | bug 1 |
| + connection resets, a failure that lasts | 13% | 4.5 | bug 2 |
| + forced failovers with unreplicated entries, denser faults | 61% | 9.6 | bugs 3 and 4 |
| + bit flips without a restart, ITCH readers | 60% | 9.7 | bugs 5 and 6 |

The first 1,000 seeds all passed, which said more about the simulator than about the code. A crashed process's output still
arrives, so journals hardly ever diverged. The planted bugs showed it: voting twice in an epoch survived 2,000 seeds, and fails at
seed 13 with forced failovers.

## Bugs found

| | Bug | Frequency | Fix |
|---|---|---|---|
| 1 | The checker reported a standby's orders as never sent, when two hosts held a session in turn. | 2 in 8,000 | It uses the receiver's latest login. The simulator checks instead that some client of the session sent each answered request. |
| 2 | A gateway that was cut off from a partition kept sending heartbeats. Its members stayed, and their cancels waited while the partition was up. | 1 in 100 | When the last link to a partition times out, the gateway disconnects its members once. |
| 3 | A backup truncated at the primary's end of an epoch that the backup lacked. Positions are byte offsets, so that can be inside an entry. The replica stopped with a damage error, and a restart would repeat the truncation. | 4 in 10,000 | Without the common epoch, it removes its own later epochs and asks again. |
| 4 | A superseded connection was replayed its successor's answers before it learned that it was superseded. | 8 in 10,000 | A status precedes each replay batch. |
| 5 | A primary with a flipped bit in an unsaved entry waited for a repair that no peer could give. The partition stalled without an error. | 2 in 8,000 | The replica stops and names the entry. |
| 6 | Both backups installed snapshots and so skipped the same reports. The primary's disk was lost before they had backfilled. The journals were complete, but those reports could never be replayed. | 1 in 8,000 | A replica derives and syncs the reports of its own journal before it downloads a snapshot. |

For bug 6, offering snapshots only from a primary with a complete history was rejected: it narrows the window and leaves it open.

Two failures were the simulator's own. It read a primary that crashed halfway through adopting an epoch as a second primary. And
it did not restart a node whose full-disk error arrived from a worker after the faults had ended.

One finding is unchanged. A subscriber whose relay is alive but has no upstream shows books marked as stale for up to the probe
interval, 30 s, although another relay is ready. That interval is deliberate. The check for a lasting failure first allowed 10 s,
and then the interval on top. Both are shorter now; see [check-reviews.md](check-reviews.md).

## Planted bugs

Survivors of the first 2,000 seeds, and what was done about each:

| Mutation | Outcome |
|---|---|
| Voting twice in an epoch | Forced failovers |
| Recovering before catching up | A check that a recovered replica has all that was saved before it started |
| Never stepping down | A check that an isolated primary steps down |
| Resending an ID that got `BUSY` | `BUSY` now covers every copy already sent, and a fault reconnects between the answers to two copies |
| Keeping acknowledgements of an older epoch | Not caught, and removed. An acknowledged position is almost always saved already, so it has next to no effect. |

Three later mutations are also not in `mutations.sh`. Counting older epochs' entries as saved without the new epoch's first entry
survived 5,000 seeds: both nearly always travel in one batch. A smaller batch length for tests would expose it. The reverts of bugs 5
and 6 need thousands of seeds each (that of 5 survived 4,000), so scripted tests cover them instead.

Skipping the journal's directory sync failed at seed 48 before segments were compressed, and now survives 2,500 seeds, probably
because compression syncs the directory too. It was removed from the list. The revert of bug 3 failed at seed 694 on one commit and
survived 2,500 seeds on a later one; it has a scripted test as well.

Four bugs that the seeds miss now each name a scripted scenario in `mutations.sh`, and all four are caught: counting older epochs'
entries as saved, skipping the directory sync, never resuming a slow member, and truncating inside an entry. The directory sync took
four attempts. Two cut the power of a whole set in sync mode just after it entered a new segment, and missed the bug; compression or a
snapshot probably synced the directory first. The third wrote unsaved segments, which start neither, and still missed: the seed drew a loss
probability of 6%. The scenario now loses every unsynced write.

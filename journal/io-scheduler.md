# One scheduler for bulk I/O

**Problem.** A device has one queue, so a journal sync waits for whatever was submitted before it. In a C probe, six journals at 15 MB/s
had a sync p99 of 31 ms beside 200 MB/s of other writes that were synced every 64 MiB, and 1.7 ms when those were written back every
1 MiB. Each background job had its own constant for this, or none: zeros synced every 512 KiB, compression every 4 MiB, snapshots and the
archive once at the end. All replays and the output log's writes shared one thread.

**Choice.** `IoScheduler` wraps a `Disk`. A thread reserves a time slot for each chunk of at most 256 KiB, sleeps until it, transfers the
chunk, and waits for its writeback with `sync_file_range`. Read-ahead is off. The rate, 256 MiB/s, is the probe's rounded up; it has not
been tuned in a surge.

| Option | Why not |
|---|---|
| One I/O thread with a queue per user | Snapshots and compression are mostly computation, and would have to become state machines. An archive that hangs would stop the output log |
| A fair lock around each chunk | It bounds the device's queue best, but has the same hang. Reservations hold no lock during I/O |
| A duty cycle, pausing as long as each chunk took | It adapts to slow devices. With 5 ms per writeback it leaves 25 MB/s, less than the output log needs in a surge |
| `fdatasync` after each chunk | It also commits the file system's metadata and flushes the device. It remains the fallback without the C library |

These were reasoned, not measured.

## Report replays

Pacing the disk is not enough for replays. A batch is 4,096 reports, and a link took up to 4 MiB of them ahead of live reports, from the
cache too. `ReportReplayer` sends one block of 128 reports every 250 µs on each link.

- A fixed rate cannot catch up with a session that trades faster, so each live report of a replaying session adds two.
- In turn, a gap of 300 reports after a failover would wait behind 100 long replays for 75 ms. The shortest replay goes first, and one of at
  most 256 reports is not paced.

100 sessions replayed 2.3 million reports in 4.9 to 5.9 s, beside 10,000 messages/s of others. The machine was overloaded by other work, so the
effect on those is not established: their p99 was 1.4 ms without and 6.2 ms with the replays in the quietest of three pairs, and in the other two 12 and
20 ms without, and over 1% busy with them. The interval has not been tuned.

## What went wrong

- A gateway test with a 64 KiB log cache failed for 12 of 12 seeds, against 3 of 12 before. Its window was larger than the cache, so the matcher
  read its input through the scheduler. With 4 MiB, none of 12 failed; production has 16 MiB.
- The simulator delivered a task's result before the time that its system calls took. A 60 ms sync of the epoch therefore seemed instant.
- Remembering where a segment's first record starts did not make compression independent of the archive: that record begins in the
  previous segment. A job now passes the record itself to its successor.

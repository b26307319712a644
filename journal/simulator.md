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

### Bugs that need a named test

Seven bugs survived thousands of seeds, or failed on one commit and survived on the next. At first they were dropped from the list.
None is equivalent to the correct code, and each now names a scripted scenario.

| Mutation | Why seeds miss it | What the scenario does |
|---|---|---|
| Counting older epochs' entries as saved | They nearly always travel in one batch with the new epoch's first entry (survived 5,000 seeds) | Writes a tail of several batches, and cuts the link after the first |
| Keeping acknowledgements of an older epoch | See below | The same, then lets another primary truncate that batch, and elects the first primary again |
| Skipping the directory sync | Compression and snapshots sync the directory too (survived 2,500) | Writes unsaved segments, which start neither, and loses every unsynced write |
| Truncating inside an entry (bug 3) | It needs two journals that each have an epoch that the other lacks | Three elections without replication |
| Never resuming a slow member | Probably because any later report resumes it | Lets the member read again in an idle market |
| The revert of bug 5 | 2 in 8,000 seeds | Flips a bit in an entry that only the primary has |
| The revert of bug 6 | 1 in 8,000 seeds | Lets both backups install snapshots without a backfill, then wipes the primary |

The stale acknowledgement was first judged to have "next to no effect", which was wrong. It is harmless if the acknowledged position was
saved, because every later epoch starts beyond it. But a backup can also acknowledge entries of an older epoch that are then truncated.
When the same process is elected again, that position lies beyond its new first entry, and it applies entries that only it has.

The directory sync took four attempts. Two cut the power just after a new segment began, when compression or a snapshot had probably synced the directory. In the
third, the seed drew a loss probability of 6%.

The one-line revert of bug 3 has since become harmless. A backup now removes nothing until the primary has confirmed the remaining
prefix. A position inside an entry is never confirmed: the backup names it with an epoch below the common one, which ends earlier in the
primary's journal, so the primary answers with a lower position. The mutation therefore removes that confirmation too, and again stops the
replica with a damaged entry.

### Mutations that proved less than they seemed to

- `publish-mid-sweep` only rounded sequence numbers down, because one class cannot make the polling publisher read a book during an input.
  A mutation may now span classes. This one publishes the book from each execution's callback, and one of the first ten seeds reports a book "from the middle of an input".
- `truncate-to-commit-position` first failed on an assertion about syncs in progress, and then on an unrelated bug onto which it had shifted
  seed 125. It now has a scenario.
- A rebuild during a run made tests fail with `NoClassDefFoundError`, which counted as caught. Such errors, timeouts and crashes are now failures of the check.

Planting a bug in each clause of the rules on cancels, waiting and identity found rules that neither the seeds nor the nearest tests covered: covered orders after a kill switch, the
ID that a mass cancel uses up, a FIX mass cancel below the partition's mark, and the primary's own refusal of orders in a stall. Each has a test now.

### The sample in CI

| Option | Result |
|---|---|
| The seed that caught each bug last time | Any change to the random streams invalidates it |
| The first seeds, for bugs that most seeds catch | Too slow: 81 mutations with up to 150 seeds took over 40 minutes of CPU |
| Every mutation that names a test (chosen) | 70 mutations took 230 s of CPU, with the compilation of all 125 in one JVM, and C1 only |

A scripted test also draws latencies from a seed. So the sample was run with four other seeds for every test. Two mutations then
survived in some runs, and one new scenario failed without its mutation: the winner of an election and the loss of an unsynced sector had been
left to chance. Those three tests now force them.

## A relay whose output to its parent is lost

Seed 35260 was the one failure in 100,000 on c53ba48d. After a one-way cut from a relay to its parent, two subscribers kept old books for over 6 s:
the relay's `SubscribeTopic` never arrived, while the parent's heartbeats did, so the link stayed ready.

A ping from the child would detect that, but its pong waits behind a whole credit window, so congestion would look like a cut and cause failovers.
Instead the child sends heartbeats too, and a parent sends nothing to a child that has been silent for 250 ms. The child's usual silence timeout then
moves it, and a child that had only paused is served again after its next heartbeat.

# What a ready replica claims

**Problem.** Operators empty a disk when both peers are ready. Since [the work on long days](day-length.md#when-a-replica-is-ready), an emptied replica was ready while both peers announced the day's history.
One peer with a lost archive was then enough to [lose the day](bugs/820-ready-without-a-full-copy.md).

| Option | Result |
|---|---|
| Keep that rule, and make the announcement exact | Covers a lost archive after 5 s. Damage that nobody has read stays announced: `FullCopyTest` loses a segment to one flipped bit |
| Keep it, and scrub continuously | Shortens that window to one pass over the day, and reads the archive all day |
| **Ready only with a history of its own** | Fetching reads every record, so the next disk goes only when a verified copy exists. It needs no peer's word |

The last costs what the earlier decision wanted to avoid: the time to readiness of an emptied replica grows with the day. Voting and serving do not wait for it, and neither does a restart, which still skips the compressed segments.
The announcement was made exact too, because a replica that cannot read its archive should not look healthy.

An unmounted archive does not start a fetch by itself. The archive exists because the data volume is small, and a short outage of a shared one would fill all three.

## Telling an old entry from the journal's

[An entry that was truncated](bugs/821-truncated-entries-pass-verification.md) has a valid checksum, and the right previous checksum too.

| Option | Result |
|---|---|
| Check the chain in each reader | The break follows the stale entry, which has been served by then |
| Serve nothing before the verification has passed it | Misses a write that is lost under a running replica, and delays publishers after each start |
| Let the publisher's evidence need a second replica | The publisher has still published a trade that never was |
| **Compare each entry's epoch with the index, in `RecordBuffer.load`** | Needs no earlier record, so it works at any position and for every reader. No format changes |

Epoch numbers repeat in a copy of the cluster. Such a history differs at an epoch's first entry, whose checksum the index has, and after that in the chain. So verification and cursors carry the last checksum too.

## Telling another history's output

Output derives only from saved entries, so a lost write or an old copy is harmless until the history forks. After that, [void reports pass as intact](bugs/1180-output-of-another-history-is-served.md). Only the last option was built.

| Option | Result |
|---|---|
| A chain of checksums | A replay follows a session's links and skips the records in between, so it cannot check one |
| Each record names the journal position of its entry | No new index, but deferred reports are logged in batches that span entries, so the hot path would have to track each report's entry |
| **An index of the output position at which each epoch starts** | The journal's check serves unchanged. The snapshot grows by 16 bytes per epoch, and an epoch's first entry waits for the deferred reports before it |

## Repairs for readers

A reader's request went before all other steps, and repeated every 5 ms if no peer had the record. Now one other step follows each round of the peers. Alternating one to one would have sent each kind of request to the same peer every time.

A verification that restarted at position 0 also stopped the compression of new segments. Only the first backfill does that now: compression checks each record as it reads it.

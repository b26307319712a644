# Data identity and guarded truncation

## Problem

A cold election takes the journal with the highest epoch, and epochs start at 1 every day in every cluster. One replica with yesterday's
directory, or a test cluster's, therefore won, and both intact replicas truncated the day's orders. The only check compared the date in the
journal with the cluster file once a replica began to serve, which is after the truncation. Three empty directories began the day again.

## What identifies data

| Option | Result |
|---|---|
| The date | An operator can edit it, a corrected date goes backwards, and two clusters share it |
| A hash of `cluster.secret` | The secret may be changed, which would make all data foreign |
| A random ID and a day counter in the cluster file | Chosen |

The first release has neither, and its hosts upgrade without talking to each other. So a file of version 1 gets an ID derived from the secret, and the
number of days since 1970 as its counter, written once. A journal of that release gets its counter from its own date in the same way, and then
needs no rule of its own. A new cluster starts at 1, so any such journal looks like a later day and is refused.

## Where it is stored

The directory's file alone would miss a single copied segment, so segments and snapshots repeat it, and they replace a damaged file.
A raw segment's header takes a page, to keep appends aligned, and holds no position, so that recycled files need no write. A trailer would have
kept file offsets equal to positions, but each truncation would remove it.

Guessing per file whether it has a header would turn one flipped bit into a lost segment. The migration therefore rewrites the few raw segments,
and writes the identity file last: where that file exists, every raw segment has a header. Compressed segments carry a version and stay as they are,
so nothing archived is replaced.

## The second defense

A `cp -a` copy of a cluster has the same identity, and old data has none. So a backup also compares journals before it follows.

| Option | Result |
|---|---|
| The checksum at the end of the common prefix | The primary must read it from disk, may still lack that range, and cannot tell damage from a position inside an entry |
| The checksum of the first entry of the last common epoch | Chosen. It is in memory, chains over everything earlier, and names the epoch's only writer |

Neither helps when the common prefix is empty or really common. A recorded saved position covers those cases. Old journals have no such record, but
their content proves enough: a primary takes inputs only after its first entry is saved, so an epoch with inputs can never be removed whole.

The old code truncated once per round of the negotiation, before any comparison was possible. It now only narrows its request, and truncates once.

A disagreement ends the process and leaves no halt marker. With a marker, one wrong directory would have cost a partition recovery and all open
orders; without, removing that directory is enough.

The first test of the recorded position never reached the truncation: the copy's journal was shorter than that position, and the election, which
compares it too, did not start. Both checks stay, since a longer copy passes the election.

## Three empty disks

The record that a day has begun holds no position. A position would outlive a recovery that gives entries up, and block the recovered partition.
A replica that finds three empty journals exits and does not wait: it needs a restart after the mount anyway, and `wex cluster start` can print the cause at once.
The simulator found that exit taken in error, on a peer's status from before the first entry, so it now waits for statuses that are newer than the suspicion.

Recovering from three empty journals exposed an ordering bug. The input that moves all numbers to a new range preceded the listings and the sessions' rules, so
whatever the journal had lost began at 1 again. It now follows them.

## The fixture

The migration test opens a directory that the released build wrote. Segments have a fixed 64 MiB, and ordinary orders compress only 4 to 1.
1.25 million identical cancels compress 30 to 1, which keeps two days of nine nodes, with a compressed and an archived segment, at 3.1 MB.

## The layouts in 0.4.0

The files from `epoch` on are padded with zeros to one sector, so that no write changes their length, and an absent field reads as 0.

| Format | Version | Layout (sizes in bytes) |
|---|---|---|
| Output payload | that of its record | Position of the session's previous block (8), then 128 delta-coded reports, each with its attributes if it has any. A block of fills has no link, and as many as fit. The record's epoch, timestamp and previous checksum are 0 |
| Identity | that of its container | Little-endian. Cluster ID (8), day counter (4), date (4), replica set (32). The file `identity` has them as text, with a version and a CRC-32C |
| Raw segment | 1 | Little-endian. `WEXSEGMT` (8), CRC-32C of the rest of the first 512 bytes (4), version (4), encoding of the records (4), identity, zeros up to 4,096. The first release has no header |
| Compressed segment | 2 | Little-endian. A Zstandard skippable frame: magic (4), length (4), CRC-32C of the rest (4), version (4), `P` (8), position of the record that holds the next segment's first byte (8), each block's end offset (4 each), identity (not in version 1). Then one checksummed Zstandard frame per 64 KiB block |
| Snapshot | 3 | Big-endian. Version (4), identity (not in version 1), epoch count (4), each epoch with its start position and first checksum (20 each; 16 in version 1), journal position (8), last checksum (4), history count (4), each history with its epoch and start position (24 each; from version 3), output position (8), partition state, CRC-32C (4) |
| Partition state | 5 | Version (4), state hash (8), gateway links' progress, sessions' report indexes, their open report blocks, the audit trail, each session's client ID and that client's first login number (from version 4), each stream's history and the blocks of fills (from version 5), the matcher's snapshot. |
| `epoch` | 1 | Big-endian. CRC-32C (4), version (4), epoch (8), three generations (8 each), 1 for a lost journal (8), the directory ID and one bit for each replica that has had a journal, the epoch in `D/started`, and the IDs of the history that it voted for and of those that its votes were to follow, newest first (8 each) |
| `synced-end` | 1 | Big-endian. CRC-32C (4), version (4), epoch (8), position (8), how far the last successful sync ended before that position (8) |
| `D/started/SET.INDEX.saved-end` | 1 | Big-endian. CRC-32C (4), version (4), cluster ID, day counter, epoch, position, and the IDs of up to 58 histories (8 each) |
| `saved-end`, `recovery-number`, `D/started/SET.INDEX` | 1 | Big-endian. CRC-32C (4), version (4), then the position or number (8), or the cluster ID, day counter, date, recovery number and generation, then the number, end and history ID of up to 19 epochs that the recovery kept (8 each) |

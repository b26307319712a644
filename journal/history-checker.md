# The history checker

## Problem

A surge run has 35 million requests, and a run on many hosts cannot copy its histories or journals to one machine. The
same checker also runs after every simulator seed. It has to be exact, to stream, and to share no logic with the matcher.

## Recording

A record is a type byte and the message compressed by `DeltaCodec`. A real run took 65 bytes a request, with its
reports and the feed books, so predicting a report from its request was not built. Blocks of 512 KiB are checksummed and
written with direct I/O by a background thread. Buffered I/O was not measured against it.

Recording took 110 to 181 ns of CPU a record in a loop over a prepared 460 MB input, at a load average of 41 on 32 cores.
That misses the aim of 100 ns; there is no figure from an idle machine.

## Comparing histories with journals

| Option | Verdict |
|---|---|
| Merge all histories and journals in one process | Not built: needs all data on one host, and an unbounded reorder buffer when a session is disconnected |
| One chained hash for each stream | Not built: only compares streams with the same start and end |
| Running sums of report hashes, with checkpoints | Chosen: any two shared checkpoints compare the range between them |

A report contains its sequence, so a sum still detects reordering. A second sum covers the request behind each answer,
which checks "journaled as sent" without a join. A differing sum names up to 4,096 reports; a local check then reads the
data again to show the first one.

Feeds prevent fully independent digests: a replica host cannot know which books subscribers saw, and 8 bytes for every
book would be too much. So the histories' digests travel to the replica hosts. They hold delta-coded symbol sequences
and one sum for each group of books: 1.6 MB for 848,000 books and all streams.

Without a journal, the first event of each input says what the input was, apart from the time in force and a cancel's
quantity, which the recorded request supplies. Each symbol is then matched again by itself.

## Speed

All figures are single runs of one history of 10.0 million requests, with a primary and a gateway killed, on 6 threads
of a machine at a load average of 45 to 130. They show only large effects.

| Version | Wall | CPU | Collector pauses |
|---|---|---|---|
| Serial collector, each of six replicas replayed | stopped at 84 s | 214 s | 47 s |
| Parallel collector | stopped at 81 s (load average 122) | 187 s | |
| Huge pages; replicas that are prefixes share one replay | 49 s | 116 s | 1.0 s |
| Orders linked into their level, instead of a `LinkedHashSet` | 25 + 32 s, as two commands | 59 + 61 s | 1.4 s |

Wrong guesses: that replaying three replicas is free because it is parallel, and that the reference book would handle
millions of inputs a second. With 4,000 deep books a replay took about 5 µs an input under that load. Stack samples fell on
`TreeMap` and hash map look-ups, which suggests cache misses. The last change shows no gain above the noise.

The replay of a partition is one thread, and sets the time of a large check. The next step is to shard it by symbol.
Exchange order IDs, match IDs and report sequences count across symbols, so that needs a second stage to assign them.

## Findings

That run had one violation: a subscriber was not current at its deadline. The local check, the check through digest
files and the check without journals each named the same book, and the load generator had measured 1,002 ms by itself.

The simulator found a false alarm: a standby host can hold a session between two logins of a client, so each
`StreamOpened` counts, not only the first.

## Speed of the first release

One run of 10.0 million requests, 10.9 million reports and 848,000 feed books (622 MiB of histories), on two partitions.
Each command ran once, on JDK 17 with `-XX:ActiveProcessorCount=6 -Xms2g`, on a 32-core machine that other work kept at a
load average near 66.

| Command | Time | Output |
|---|---|---|
| `wex check O --write-digest F` | 25 s | 1.6 MB |
| `wex check F --dir D --write-digest G` | 32 s | 0.35 MB |
| `wex check F G` | 1.5 s | |
| `wex check O` | 33 s | |
| `wex history export O` | 14 s | 943 MB |

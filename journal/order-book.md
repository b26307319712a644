# The order book

## Problem

One thread matches 2,000 symbols with 2 million resting orders. An order may cost 128 bytes, no table may pause to grow, and no
book shape or choice of order IDs may slow it down. The target is 1.5 times exchange-core's `OrderBookDirectImpl` (goal: 3 times).

All figures are from JDK 17 on a 32-vCPU AMD EPYC guest that other builds were using, at a load average of 12 to 120. Absolute times
are inflated and vary by 2x between benchmark series, so compare only figures from the same row or table.

## Roofline per message

A dependent load in a random cycle over 170 MB took 540-610 ns with 4 KB pages and 260-270 ns with huge pages. Independent loads over
the same array took 16-25 ns each. So large books are bound by the depth of their pointer chains, not by the number of lines.

| Request | Cold lines | Longest chain | Chain at 260 ns | All overlapped, at 20 ns |
|---|---|---|---|---|
| Cancel | 8: bucket, order, level, session list, four neighbors | 3 | 780 ns | 160 ns |
| Enter | 7: bucket, session list and its tail, two trie nodes, level and its tail | 4 | 1,040 ns | 140 ns |

The cached cost, 110-180 ns, comes on top. That puts the bound at about 300 ns with full overlap; the best median was 483 ns.

## Structures

The alternatives in this table were rejected by calculation and not built.

| Need | Chosen | Rejected |
|---|---|---|
| Orders | 64-byte records in paged native memory, 32-bit handles | Objects: the collector copies them. One array: growth copies it |
| Order by ID | Seeded linear hashing, chained through the orders, 12 bytes an order | Open addressing: rehash pauses, or 16-32 bytes an order in segments |
| Levels | Path-compressed trie, 16 children, at most 7 deep | Array by tick: memory follows the range. 32 children uncompressed: 180 bytes an order on sparse books. Binary tree: 20 dependent loads |
| Mass cancel | A list per (session, symbol), 8 bytes of header each | A list per session: scans other symbols and needs a sort |

## Options measured

Each row adds one change to the row above. Nanoseconds per command, fastest / median batch of 65,536, in processes run side by side.

| 1,000 orders in one book | ns | Own gain (median) |
|---|---|---|
| First version, on the generated SBE codecs | 202 / 231 | |
| Reports stored directly at SBE's offsets | 116 / 185 | 46 |
| Requests decoded once into fields | 124 / 180 | within noise; prefetching needs it |
| No branches for list ends and unsplit buckets | 109 / 159 | 21 |
| exchange-core | 123 / 230 | |

| 2 million orders in 2,000 books | 4 KB pages | Huge pages |
|---|---|---|
| One request at a time | 1,026 / 1,160 | 842 / 1,133 |
| Prefetching across an entry of 32 | 707 / 825 | 417 / 483 |
| exchange-core | | 1,542 / 1,930 |

Huge pages gained little alone and 1.7x with prefetching, probably because page walks limit how many misses overlap. They need
`reserveCapacity`, which allocates one large block, and `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`.

The first wrong guess was that cache misses were the only cost: the first version was half as fast as exchange-core on a small book.
The second was that mispredicted trie updates explained the rest. Removing one cost at a time, with the variants alternating on one
thread (two runs, medians, from 176 and 181 ns), found no dominant one:

| Change | Gain, ns | Outcome |
|---|---|---|
| One bounds check per request instead of one per field | 12, 11 | kept |
| No page table (works only for one page) | 17, 12 | needs a huge contiguous reservation per engine |
| Empty levels stay in the trie | 8, 14 | memory would follow the price range |
| No session lists | -1, 2 | they are free |
| 16 buckets an order instead of 3 | -14, -15 | slower |

## Result

`benchmarks/matcher`'s JMH benchmark, three seeds, the contenders at the same time, both on huge pages, load average 40 to 85.
Both make the same trades. The matcher also decodes, deduplicates, validates and encodes reports.

| Books | exchange-core, ns | 32 inputs an entry, ns | Ratio | 1 input an entry, ns | Ratio |
|---|---|---|---|---|---|
| 1, with 1,000 orders | 210, 216, 451 | 149, 192, 183 | 1.4, 1.1, 2.5 | 180, 282, 310 | 1.2, 0.8, 1.5 |
| 1, with 2 million | 1,599, 2,098, 1,674 | 791, 605, 496 | 2.0, 3.5, 3.4 | 1,284, 1,574, 1,265 | 1.2, 1.3, 1.3 |
| 2,000, with 2 million | 3,326, 3,619, 2,741 | 954, 1,121, 647 | 3.5, 3.2, 4.2 | 2,026, 2,068, 1,888 | 1.6, 1.8, 1.5 |

**The small book misses the target.** The fastest batches are level (107 against 103 ns), so expect about 1.0 on an idle machine.

## Memory and slow inputs

`benchmarks/matcher-day`: native memory stayed at 748,800 bytes over 3.5 billion messages with 1,000 resting orders, and at
171,691,712 bytes over 300 million with 2 million.

`benchmarks/matcher-extremes`, without reserved capacity, at load average 35. An empty input's maximum was 164 us in this run. At
load average 116 it was 16 ms, and the maxima below reached 72 ms, so they do not separate the engine from the scheduler.

| Case | Bytes an order | p99.99, us | Maximum, us |
|---|---|---|---|
| Growth to 2 million in 2,000 books, 600 / 2,400 sessions | 87 / 101 | 113 / 92 | 779 / 562 |
| 1 million at one price, IDs consecutive / 2^32 apart | 75 / 76 | 51 / 76 | 318 / 135 |
| 1 million levels, ascending / sparse descending / random | 105 / 106 / 122 | 50 / 53 / 96 | 116 / 218 / 333 |

The list headers cost 8 bytes per trading session and symbol whatever the number of orders: 38 MB at 2,400 by 2,000.

A step of a million-order mass cancel took 146 us at the median and at most 615 us. A sweep of 5,000 cold levels took 5.1 ms;
prefetching 32 levels ahead cut that to 2.6 ms. **That still exceeds 1 ms**, from about 2,000 fills up, because an order trades within
one input. Bounding it needs a rule that continues a sweep in later inputs. A fill-or-kill order likewise reads every level that it needs.

## Second pass: fewer cache lines per message

`PartitionState.apply` became the cluster's bottleneck at about 750 ns a message, with 600 sessions and 2,000 symbols. A message touched
about 20 cold lines. The goal was 350 ns. The test replays a recorded journal of 2.7 million inputs in entries of 150.

Delivering reports in batches, prefetching book objects and session blocks, one bounds check in `DeltaCodec` and batches of 64 together
took that replay from about 1,020 to 840 ns. Those four were not timed separately.

Separate processes varied by 40% (380 to 583 ns for one build), so the variants below alternate on one thread, in their own class loaders,
every 2 MB of journal. Each row adds one change. Median ns per message in two runs, with other benchmarks on the machine:

| Change | Run 1 | Run 2 | Own gain |
|---|---|---|---|
| Start | 836 | 776 | |
| A symbol's state in one native line; near levels in a circular array; prefetching for a marketable order's first fill | 631 | 593 | 205, 183 (not timed apart) |
| One array per session for the open report block, instead of six objects | 585 | 556 | 46, 37 |
| Decoding an entry in one loop, without a handler or flyweight | 575 | | 10 |
| One CRC call per batch of reports | 563 | 536 | 12 |
| Rejected: batches of 32 / 160 requests instead of 64 | | 557 / 534 | -21 / 2 |

**The goal is missed:** the gain is a third. The best whole replay took 380 ns. The prefetch loads are still the largest part of the profile,
followed by delta encoding.

The circular array (`LevelWindow`) holds 128 to 1,024 ticks from just above the best price, so a level's address is computed rather than
searched for. Other levels stay in the trie. An order now stores its price instead of a level handle, so that levels can move. The price of
that is a trie descent for a cancel outside the window. The bare engine on generated flows that were not used for tuning, alternating:

| Books | Before, ns | After, ns |
|---|---|---|
| 1, with 1,000 orders | 175 | 150 |
| 1, with 2 million over 20,000 ticks a side | 510 | **563** |
| 2,000, with 2 million | 434 | 291 |

A sweep of 5,000 levels took 3.1 ms (2.6 ms in an earlier benchmark series). An order costs 76 to 122 bytes, at most one byte more than before.

Rejected by calculation, and not built:

- Hashed levels with a bit set: a bucket, a level and a bit set word are as many lines as an aligned trie.
- Dense pages of 64 ticks in a small directory: old distant orders would occupy the directory.
- One list per session: it saves one or two lines, but a mass cancel would have to sort.

A wrong guess: that the guest disables speculative store bypass, which would serialize the delta encoder. A loop with late store addresses
took 1.14 ns an iteration against 0.99 ns, so it does not.

`benchmarks/matcher -f 1 -wi 2 -w 1 -i 3 -r 1 -p inputsPerEntry=32 -p seed=11`, at load average 12, gave 135 ns against exchange-core's 131
(0.97x) for 1,000 orders, 572 against 1,118 (1.96x) for one book of 2 million, and 367 against 2,618 (7.1x) for 2,000 books. Three iterations
give wide intervals. Alternating on one thread, the small book's medians for three seeds were 138 against 186, 150 against 210, 150 against 178 ns.

## Third pass: the small book

At load average 15 to 40, JMH gave the same code anything from 1.0x to 1.7x, because load slows exchange-core more. So the variants
alternate on one thread every 16,384 commands, and a gain is the median ratio of neighboring batches. Identical code differs by up to 4%.

No single cost dominates. Removing one at a time (two runs): no report stores 9%, 6%; 4 sessions instead of 600, 19%, 10%; no replaces or
IOCs 10%, 9%; also a predictable order of actions 13%, 12%; 150 orders instead of 1,000, 15%, 9%. Decoding alone takes 7 to 15 ns. By its
disassembly, an enter that rests is about 450 instructions.

| Change | Own gain | Outcome |
|---|---|---|
| Decode at a constant stride, with one bounds check per run of frames | 4%, 6% | kept |
| The page table in native memory, without a bounds check | -2%, 5%; 1 to 9 ns off the fastest batches in four runs of five | kept |
| Sessions' list headers share cache lines when there are under 8 symbols | 3%, 7%, 6% | kept; it gains nothing in a full partition |
| At least 16,384 buckets | -2%, -8% | the table leaves the first-level cache |
| Touch sessions and their lists before the batch | -2%, 0% | |
| Resolve sessions before the batch; a smaller session object | each within 2% | |
| Test for crossing before calling the matching loop | 3%, -2%, -4% | |
| One index search per cancel instead of two | -3%, 4%, 1% | |
| Fewer, wider report stores | 0%, 4%, 5% | within noise, and hard-codes the layout |
| No page table | -5%, 5%, 10% | needs a contiguous reservation |
| Load the whole entry before decoding | 0%, 0%, 6%, 9% | a replica has just written or received its entry, so it should help only the benchmark |
| Separate, flattened code for a resting enter and a whole cancel | 9%, 11%, 8%, 7% | a second copy of the rules, and still 1.28x in the quietest run |

Against exchange-core in four such runs: 1.28, 1.09, 1.14, 1.24 before, and 1.39, 1.15, 1.21, 1.37 now, protections included. JMH
(`-f 1 -wi 2 -w 1 -i 3 -r 1 -p inputsPerEntry=32`, seeds 31 to 33, old and new alternately), as wex / exchange-core in ns:

| Books | Before | After |
|---|---|---|
| 1, with 1,000 orders | 147 / 212, 140 / 147, 145 / 146 | 109 / 136, 131 / 206, 157 / 190 |
| 2,000, with 2 million | 481 / 2,556, 449 / 2,293, 353 / 2,445 | 335 / 2,502, 358 / 2,480, 497 / 2,704 |

Seeds 21 to 23, beside a simulator run, gave the small book 1.69, 1.01, 1.49 before and 0.94, 1.05, 1.48 after.
**The small book still misses 1.5x**; expect about 1.15x on an idle machine. The wrong guess was that mispredictions or a few long
dependency chains were to blame. The matcher does more per command than exchange-core's bare book: deduplication, validation, a second list and a 108-byte report.

## Long sweeps

Sweeps of 5,000 levels in a book of a million sparse levels, variants alternating, three runs. The start was 2.3, 3.3 and 3.6 ms for an IOC,
and 4.5, 6.1 and 5.7 ms for a fill-or-kill.

| Change | Own gain, IOC | Own gain, fill-or-kill |
|---|---|---|
| Two trie descents per trade instead of four | 16%, 14%, 14% | 4%, 6%, 4% |
| Load child nodes together, and prefetch the fill-or-kill's walk | 3%, 7%, 11% | 66%, 54%, 48% |
| Rejected: also prefetch each bucket's first order | -2%, -4%, -3% | 1%, 5%, 5% |
| Rejected: 96 levels a batch instead of 32, which triples the waste of a short sweep | 7%, 5%, 4% | -1%, -2%, 2% |

That leaves 1.9, 2.7 and 2.8 ms, and 2.5, 3.8 and 3.8 ms. About 60% is prefetching some seven cold lines per level.
**An order with more than about 2,000 cold fills still holds its partition for over 1 ms.** No design that bounds it was clean:

- *Continue the sweep in later inputs.* The symbol's other requests must wait meanwhile, cancels included, or price-time priority breaks.
  If only they wait, a session's requests take effect out of order, and `DUPLICATE` can precede the first outcome. If the whole session
  waits, a hot symbol soon stops every session, which is today's pause. Snapshots and publishers would also hold half-swept books.
- *Cancel the remainder after N fills.* It is simple, but changes ordinary matching. Collars and size limits give operators that choice.
- *Release filled orders in later inputs.* It saves three of the seven lines, and bounds nothing.

## A full day on deep books

`benchmarks/matcher-day` now sends entries of 64 inputs into reserved capacity, as a replica gets them. At commit 9770fd7, 3.5 billion
messages on 2 million orders in 2,000 books took 52 minutes, about half of it in the generator. Native memory was the reserved 216,000,064 bytes
at all 20 samples. The heap, mostly the generator's, was 121 MB at the first sample and 120 MB at the others.

## Fourth pass: lookups before the branch

Three CPUs of an AMD EPYC (family 26) guest at load average 20 to 75, without performance counters. The variants alternate with exchange-core on one thread,
in their own class loaders, every 65,536 commands. A figure is the mean of six processes' median speedups, with six new seeds per comparison.
One build varies by about 0.07 either way between processes, so a difference under 0.03 is noise.

Timer samples on the disassembly put 22% of the small book's time in the order index, 10% in decoding and 7% in the benchmark's report listener.
The index's samples lay along one chain: hash, page table, bucket, page table, order. It starts right after the mispredicted branch on the
action, when the processor has no other work, and a cancel computed the hash twice. So the third pass was wrong to acquit dependency chains.

| Change | Speedup without, with | Outcome |
|---|---|---|
| Compute each request's bucket once, before the batch runs; grow the index only between batches | 1.24, 1.29 | kept |
| Do that in the decoding loop | 1.29, 1.29 | kept for the next row |
| Look up the symbol there too, instead of in a loop of its own | 1.26, 1.32 | kept |
| Resolve the session there too | 1.32, 1.29 | |
| Load the session and the bucket's first order there / in a loop of their own | 1.32, 1.29 / 1.33, 1.30 | |
| Copy the frames to native memory and read fields in place (three processes) | 1.19, 1.16 | |
| Scan all frame headers before decoding | 1.26, 1.21 | nothing overlaps the scan's cache misses |
| A constant record size, for a shift instead of a multiplication | 1.29, 1.27 | |
| Store an order's key instead of its price | 1.27, 1.28 | |
| Reports in native memory / written by one method with 15 stores | 1.27, 1.30 / 1.37, 1.38 | |
| Test for a plain cancel first / dispatch through a table of handlers | 1.27, 1.28 / 1.26, 1.24 | |
| A cheaper symbol hash, and the book's address in the request | 1.37, 1.36 | |
| 7 buckets an order / no shared line for neighboring IDs | 1.30, 1.30 / 1.30, 1.31 | |
| `-XX:CompileCommand=dontinline` for ten methods | 1.37, 1.44 | needs method names in the launcher; not tried with a node's compiler options |

The wrong guess was that fewer instructions would add up: five rows remove some, and none gains beyond the noise. Of 82 ns, decoding and the lookups
alone took 17, and the reports with their listener 11. With no reports at all, 1.30 became 1.53. **The small book is at 1.32 to 1.37, and still misses 1.5.**

Against the previous code, 2 million orders gained 3% to 6% in one book and 0% to 5% in 2,000 books. One input per entry gained 3%. A lone enter that
`benchmarks/matcher-extremes` times by itself got slower, from 0.07 to 0.10 us in a single level; the cause was not found.

JMH (`-f 1 -wi 2 -w 1 -i 3 -r 1 -p inputsPerEntry=32`, seeds 101 to 103, alternately, load average 23 to 58), in ns. Load slows exchange-core more,
and these runs are too short to average it out, so the ratios above are the better estimate.

| Books | Before | After | exchange-core | Speedup |
|---|---|---|---|---|
| 1, with 1,000 orders | 113, 111, 102 | 97, 82, 83 | 130, 145, 129 | 1.34, 1.76, 1.56 |
| 1, with 2 million | 322, 427, 453 | 321, 388, 439 | 895, 1,073, 875 | 2.8, 2.8, 2.0 |
| 2,000, with 2 million | 215, 320, 276 | 308, 351, 224 | 1,720, 1,876, 1,658 | 5.6, 5.3, 7.4 |

## Windows that grow

One book of 2 million orders over 20,000 ticks a side took 375 ns a command on an AMD EPYC guest, against 339 for d7052dd; a repetition gave 388, 384 and 362 against 340, 381 and 347. The second pass had made that case slower:
a window of 1,024 ticks holds a fifth of its orders, and each of the others descends the trie twice, behind an unpredictable branch.

| Option | Result |
|---|---|
| A replica's `dontinline` boundaries in the benchmark | 355, 362, 406: no gain |
| 32,768 ticks for every window of a partition with few symbols | A third faster in a trial. But a thin book would scan 512 words for its next level, one move could transfer 65,000 levels, and a wide book among many gains nothing |
| **Double a window that is 75% occupied and still missed**, up to 32,768 ticks, from a shared 16 MiB | Chosen. It grows toward better prices, where no level waits, and then moves by at most 1,024 ticks at a time. A doubling copies up to 16,384 levels |

`benchmarks/matcher`'s JMH benchmark, alternated on a quiet 32-core EPYC guest, with one fork for each of three new seeds. In ns per command:

| Books | d7052dd | Now |
|---|---|---|
| 1, with 1,000 orders | 138, 130, 137 | 141, 121, 135 |
| 1, with 2 million | 338, 327, 355 | 248, 232, 229 |
| 2,000, with 2 million | 288, 268, 258 | 261, 255, 246 |

A wide book that is sparse, such as one with orders at every fifth tick, still uses the trie.

## Long sweeps without descents

Even in a book of only 5,000 levels, just written and so cached, a sweep took 0.6 to 1.0 ms: misses were only half of the cost. Each level still took two trie descents,
and two more in a fill-or-kill. Only a level's first order was prefetched, so 5,000 orders at one price were as slow as 5,000 levels.
Speedups over the start, on three seeds, with the variants alternating:

| Change | 5,000 sparse levels | As fill-or-kill | 5,000 orders at one price |
|---|---|---|---|
| `LevelScanner` reads levels in growing batches; prefetching follows the queues | 0.98, 1.05, 1.01 | 1.20, 1.21, 1.14 | 1.09, 1.07, 1.05 |
| Also, the trie keeps the path to its lowest level | 1.20, 1.21, 1.17 | 1.20, 1.48, 1.27 | 1.09, 1.05, 1.03 |
| Rejected: batches of at most 64 instead of 128 | 1.15, 1.19, 1.14 | 1.27, 1.39, 1.26 | 1.10, 1.07, 1.06 |
| Rejected: at most 512 | 1.16, 1.18, 1.12 | 1.25, 1.45, 1.21 | 1.05, 1.03, 1.01 |

Shapes that were not used for tuning, one run each: 1.37 for a million orders over a million ticks, 1.60 for a fill-or-kill at 25 orders a level, 1.23 for
20 fills in deep queues, **0.95** for 20 fills in sparse levels, and 1.01 and 1.05 for a fill-or-kill of two fills.

`benchmarks/matcher-extremes --reserve`, alternately, at load average 27 to 43, in ms:

| Case | Before | After |
|---|---|---|
| Sweep, median | 1.59, 1.38, 1.73 | 1.48, 0.94, 1.02 |
| Sweep, maximum | 3.0, 2.6, 3.2 | 2.2, 1.6, 2.3 |
| Fill-or-kill, median | 2.15, 2.51, 2.54 | 1.72, 1.06, 1.85 |
| Fill-or-kill, maximum | 2.7, 3.6, 4.0 | 2.1, 1.7, 2.4 |
| Step of a mass cancel, maximum | 0.37, 1.05, 0.43 | 0.91, 0.30, 0.23 |
| Enter while books grow, maximum | 0.23, 1.46, 1.24 | 1.23, 0.27, 2.73 |
| Empty input, maximum | 0.11, 0.44, 0.15 | 0.09, 0.07, 0.25 |

**A sweep of 5,000 cold levels still exceeds 1 ms.** Prefetching is 59% of its profile. Seven cold lines a level at 16 to 25 ns each are 0.6 to 0.9 ms
before any trade, so only the designs rejected above would bound it.

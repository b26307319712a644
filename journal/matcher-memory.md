# The matcher's memory

## Problem

Two structures followed a session's past or the number of symbols, and not the open orders ([860](bugs/860-replaces-leak-heap.md), [864](bugs/864-replaces-depose-primary.md), [865](bugs/865-session-memory-grows-with-symbols.md)).
Both are on the path of every replace or enter. Only the chosen options were built.

| Latest IDs | Outcome |
|---|---|
| A second hash table | Rejected: exact memory, but a removal and an insertion per replace, and the order's record has no room for a link |
| One native block per session, reallocated | Rejected: it copies up to tens of megabytes in one input, and the C library decides what is returned |
| **Sorted entries in shared chunks of 64** | Chosen. A replace still only appends. The heap keeps 4 bytes per chunk |

One condition starts and continues a compaction: more than two entries per open order. A step reads 16 entries, so a session has at most 2.3 entries per open order.

| Lists by session and symbol | Outcome |
|---|---|
| Pages of headers on demand | Rejected: one order in each page takes the whole array again |
| A hash table or trie for all sessions | Rejected: a further dependent load in every enter and cancel |
| **Arrays within a budget, and then a trie** | Chosen. 64 MiB hold 2,097 sessions in 4,000 symbols. A level's record already starts with a list header, so the price trie serves unchanged |

## The plan

The most expensive order grew from 300 to 440 bytes per matcher: 28 for its latest ID, 104 for a sparse list, and 8 for its trie node's sum. With two matchers, the default of 5 million orders
plans 5.6 GB instead of 4.1. An ordinary book uses no more than before. Counting the sparse lists only where sessions times symbols exceed the budget was rejected: both grow during a day, when the orders may already rest.

## The cost

This matcher, with all changes of rules 5, ran beside c99d415's in one JVM, in alternate batches of `benchmarks/matcher`'s commands, with equal trades. A figure is one JVM's median ratio of thread CPU time, on a machine with a load average of 50 to 70.

| Resting orders | Inputs per entry | Ratio to c99d415 |
|---|---|---|
| 1,000 in one book | 32 | 0.95, 1.01, 1.02 |
| 1,000 in one book | 1 | 1.01, 1.01, 1.02 |
| 2 million in 2,000 books | 32 | 0.95, 0.97, 1.01 |
| 2 million in 2,000 books | 1 | 0.95 |
| 2 million in one book | 32 | 0.68, 0.69, 0.69 |

The last row is not claimed as a gain: its cause was not found, and these runs are too short for the large books to reach a compaction. In one run each of `benchmarks/matcher-extremes --reserve`, opening 4,000 books with 2 million orders took 441 ms of
the matcher's time against 426, and one book with 2 million levels 1,177 against 1,079. Neither had a screening.

With 18 sessions that took turns to rest and replace a million orders, the publishers ended at 509 MB. With 65,535 symbols and 4,000 sessions, the largest node took 617 MB instead of 2.5 GB.

The comparison was repeated after the side masks of mass cancels and the members' sweep debts, with three seeds and 8 to 49 batches each, at a load average of about 150:

| Resting orders | Inputs per entry | Ratio to c99d415 |
|---|---|---|
| 1,000 in one book | 32 | 0.98, 1.00, 1.01 |
| 1,000 in one book | 1 | 0.93, 0.98, 1.01 |
| 2 million in 2,000 books | 32 | 0.80, 0.88, 0.89 |
| 2 million in 2,000 books | 1 | 0.90, 0.93, 1.08 |
| 2 million in one book | 32 | 0.66, 0.68, 0.72 |

Separate JMH processes varied too much on that host to compare: from 0.45 to 1.38, with errors of up to the whole figure. It was also too crowded to confirm the opening within a second. On 11 CPUs, `benchmarks/opening` took 1,804 ms for 1.84 million fills, and checked clean, and 1,217 ms for 1.98 million, unchecked, at a load average of 50 to 100.
At load averages of 190 to 270, it took 2,795 ms for 0.83 million, and c99d415 3,190 ms for 1.23 million.

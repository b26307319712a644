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

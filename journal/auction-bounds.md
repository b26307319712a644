# Bounding an auction's work

Only the chosen options were built.

## Cancels that wait

A cancel is never refused, and may not be answered before fills that are already fixed. Steps came at 8 per replication round trip, and cancels at any rate ([760](bugs/760-cancels-prolong-auction.md)).

| Option | Outcome |
|---|---|
| More steps per round trip | Rejected: a slower disk or a lower sweep limit defeats any number |
| Answer a cancel of a closed order at once | Rejected: one open order restores the flood |
| End the auction before the waiting cancels are answered | Rejected: their orders would trade, or the symbol would stay busy |
| A full queue finishes the auction | Rejected: one input could cost millions of trades |
| **Each waiting cancel does 16 actions** | Chosen. The queue holds at most a sixteenth of the auction's own actions, and an input stays below a free sweep of 25 |

A step of a mass cancel that stops at the auction's symbol does 256 actions, which is its usual size. Removing covered orders used to precede the sequencing, while the symbol still accepted orders,
so a member could supply them faster than the steps removed them. Each is now an action of the sequenced auction.

## Imbalances

The pricer reads every level that crosses, and a member can rest millions ([761](bugs/761-imbalance-stalls-publishers.md)). Levels inside the collar are no bound either: a $100,000 symbol has 2 million ticks there.

| Option | Outcome |
|---|---|
| Stop at a number of levels | Rejected: one member could falsify or suppress a symbol's imbalance |
| Price in the background, over several polls | Rejected: the figures would not be those of the book that carries them |
| Update a sum in every trie node at each change | Rejected: a second descent for each order and trade outside the level window |
| **Cache the sums, and let each descent invalidate its path** | Chosen. Replicas only store; a publisher sums again what has changed |

Up to 256 levels, the pricer still walks. Beyond that, it bisects the price at which the cumulative quantities cross, and then the position of each cursor, in about 200 sums. The same code chooses among the candidates in both cases.
The cost is amortized, not strict: the first imbalance after many changes reads the changed subtrees once.

Deciding on an extension could also walk all on-open orders of one level. Since every unpaired order now counts ([769](bugs/769-collar-cancels-market-orders.md)), it compares two ranks.

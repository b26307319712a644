# Hidden shares

Reserve and hidden orders must rank behind displayed ones and stay out of every feed, and a book without them must not pay. None of the rejected options was built.

| A reserve order | Outcome |
|---|---|
| One record with a displayed and an open quantity | Rejected: `Order` has no room, and every reader of a level (feeds, GLIMPSE, prefetchers, fills) would need the test |
| **The order in a queue of its own, and a second record for its slice among the displayed orders** | Chosen. The displayed book stays an ordinary book, so no feed can leak what it never reads |

The second record exceeds the memory plan of one order, so a reserve order counts twice for `max_open_orders`.

**Hidden orders** have their own queue too. A sweep compares its best key with the displayed side's. In a book that has never had one, both are the same address, so the comparison
reads no further cache line and needs no branch.

**Level totals no longer say what can fill.** Fill-or-kill in such a book, and every minimum quantity, simulate the sweep instead, with a queue for the slices that it would renew.
Each slice counts for the sweep limit, or one order of 999,999,999 shares in slices of 100 would be ten million trades in one input.

**In an auction**, a used slice is renewed at once, but ranks as reserve because its ID is newer than the auction. Renewing afterwards would have needed a scan of the marginal level, in steps, with a cursor in the snapshot.

Both quantities are decimal attributes, so FIX, the journal, drop copies and the command line needed no new field. Attributes of an order grew from 96 to 100 bytes, which leaves 2 of a report's spare.

## The cost to plain orders

The matcher with attributes, auctions, breaks, bands, hidden shares and Rule 201 ran beside d7052dd's in one JVM, in alternate batches of `benchmarks/matcher`'s commands, with equal trades.
A figure is one JVM's median ratio of thread CPU time, on 16 CPUs with a load average of 50 to 100. The release against itself gave 0.995.

| Resting orders | Inputs per entry | Ratio to d7052dd |
|---|---|---|
| 1,000 in one book | 32 | 0.85, 0.88, 0.88 |
| 1,000 in one book | 1 | 0.96, 0.96, 1.00 |
| 2 million in one book | 32 | 0.89, 0.96, 1.02 |
| 2 million in 2,000 books | 32 | 0.96, 0.98, 0.98 |
| 2 million in 2,000 books, two commits earlier | 1 | 0.94, 0.95, 1.19 |

So the 3% of [attributes](order-attributes.md) is won back, but probably by the unpacker's single bounds check per order, which landed in between and gains most in long entries.
These features' own cost was not measured apart from that.

In `benchmarks/matcher-extremes --reserve`, opening 4,000 books with 2 million orders took 395 and 426 ms of the matcher's time, and allocated 0.5 MB for the list of crosses.
A timer input with 4,000 banded books took 92 µs at the median, in a case that was not kept.

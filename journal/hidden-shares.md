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

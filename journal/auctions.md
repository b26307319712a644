# Auctions

## Problem

An opening can trade a million orders in one partition, yet no input may stop the other symbols for long, cancels are never refused, and a failover must change no fill.
A plain order must not pay for any of it. All figures are from 16 CPUs of an overloaded virtual machine.

## When an auction is sequenced

| Option | Outcome |
|---|---|
| The open fixes every symbol's fills at once | Rejected: thousands of symbols would be frozen together, and all their cancels would wait for up to the whole opening |
| A request finishes its symbol's auction first | Rejected: one cancel could then cost a million trades |
| A cancel is answered at once, with what will not fill | Rejected: fills would follow the answer to a whole cancel |
| The sequencer holds the cancels back | Rejected: it runs ahead of the matcher, and a link's inputs cannot overtake each other |
| **One symbol at a time, in journaled steps** | Chosen. The others keep collecting, so their cancels work. An auction of up to 512 actions is one input, and no request ever sees it |

Only a larger auction defers cancels, in a queue that is part of the snapshot. Enters get `BUSY`, which members already retry.

The exact size of a step is part of the rules. With S as the smaller of 512 and `max_sweep_orders`, a step:

- removes up to S covered orders of that symbol, and ends if they were S;
- does up to S **actions** of that auction, and ends if more remain. So a smaller auction is one input;
- goes on to the next due symbol if it has done fewer than S of all those, counting 8 more for each auction.

The actions are: one for every four price levels that the pricing reads, one for its result, and one for each trade, cancel and answer. The pricing reads the levels that fill completely or are
priced through the collar; without a trade, those that accept the reference. An extension also passes through events 2 and 5.

## Where the waiting orders are

Each kind of undisplayed order has a `Book` record of its own, allocated at a symbol's first such order and without a level window. Continuous matching, the feeds and the
prefetchers therefore never see one, and needed no visibility test. An auction merges up to four queues by price and exchange order ID. Reserve and hidden shares
can be further queues. A plain enter pays one comparison and one lookup in an empty bit set; a cancel pays one comparison and a flag test.

## The price

The reference book tries every candidate. The matcher pairs level totals until they no longer cross inside the collar, which gives the volume. The surplus falls with the price,
so only five prices can then win. A first draft compared those five in one pass, but "highest with a buy surplus, else nearest to the reference" is not transitive; it keeps one winner per sign now.
Random journals rarely tie, so `AuctionPriceTest` compares 5,000 books of seven prices and two sizes.

The wrong guess was that reading levels is too cheap to need steps: with 2 million orders on about 1.2 million levels, that one input took **298 ms**. The pricing now counts as one action
per four levels. A snapshot stores only how many were read, and the pricer reads them again, because the book is frozen.

[auction-bounds.md](auction-bounds.md) and [auction-screening.md](auction-screening.md) have the actions that version 5 of the rules adds.

## Time

Entry timestamps are wall-clock time and can step. A `TimerInput` carries a monotonic time that each primary continues from the journal's last. It is journaled only while
a symbol needs it, so an ordinary day has none. Starting a duration at the last timer would shorten it by the idle time before, so it starts at the next one.

## Protocols

FIX 5.0's LastLiquidityInd 4 is not in FIX 4.4, whose dictionary in QuickFIX/J lists 1 to 3, so a validating engine would reject the fill. Auction fills have the free-text tag 625 instead.
Juncture 1.0.0 reads four bytes of shares in ITCH's `Q`, where the specification has eight; the system test decodes that message itself.
That test also showed a new issue as trading for one message, between its listing and its halt, so the listing input now carries the halt.

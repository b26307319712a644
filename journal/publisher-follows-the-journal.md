# A publisher follows the journal

## Problem

Market data needs every book after every whole input, and an order-by-order stream with the same bytes on a standby. None
of that work may run on a matcher's thread, and no reader may push back on a replica.

## Options

1. **Replicas send events, and the publisher builds books from them.** Not built. It needs a second order book, a stored event
   log with its own index, and a marker for the end of an input. A report is over 100 bytes and an input under 60, so the link
   would also carry more.
2. **The publisher replays saved journal entries through its own matcher.** Chosen. A replica only copies bytes that it already
   has, from the publisher's own position. Books are read between entries, so a half-applied sweep cannot be seen, and ITCH is a
   function of the journal. The price is that each publisher repeats the matching.

## What went wrong

Unless stated, figures are from a 32-core machine that other jobs kept at a load average of 50 to 85, so they overstate costs.
The setup was one partition of 4,000 symbols at 300,000 messages/s, one relay in each of two tiers, and 5,000 subscribers.

- **Wrong guess: matching would be the publisher's main cost.** It was reading ten levels: `PriceTrie.findNextLevel` had 44% of
  the samples. Almost every event of a quiet symbol causes a read of its own, from cold cache lines.
- **Publishing starved the input.** A round took longer than the link's 5 ms interval, so the loop did one journal read per
  round. The publisher fell behind and stayed there: all 50,000 subscriber books were still stale at the end. Postponing each
  short round by the duration of the previous ones, together with the matcher's prefetching, left none stale.
- **Both sides were walked for each change.** Reports name their side, so now the other side is copied from the previous version.
  This was not measured alone.
- **Both publishers chose the same backup**, the one whose status arrived first. A test caught it. The choice is now a function of
  the publisher's index, and is applied again every 50 ms.

## ITCH storage and checkpoints

Replay from any sequence number could rebuild messages from the journal, but each replaying reader would need its own matcher.
The publisher stores the packets instead, about 30 bytes per order message, in fixed 64 KiB blocks with a checksum. A binary search
over the blocks replaces an index. The blocks are not compressed yet; a 3.5-billion-message day would take about 100 GB.

A checkpoint copies the matcher's state on the event loop. A second matcher on another thread would avoid that pause but double the
matching, so the pause stays and is limited to 0.1% of the time.

## At the full surge

With 1.5 million messages/s on two partitions and 2,500 subscribers, all four publishers were at 100% of a core on a quiet machine.
Three changes went in together: levels are read in one walk of the trie, the link interval went from 5 to 10 ms, and both relays use
the same publisher, so that the other only matches. At a load average of 32, the active publishers were then at 92-95% and the standbys
at 54-61%, nearly all of it in the matcher. Reserving the matcher's memory at start came after that run.

That run also showed that "current" was defined wrongly, as having been exactly at the end of the journal within 750 ms. Publishers
flapped between current and stale although no healthy subscriber was more than 651 ms behind. The follower now measures how long it takes
to reach a saved position that it was told of.

## Large checkpoints moved to a worker

Copying the matcher follows two lists per order, so by arithmetic (250 ns per dependent cache miss) 2 million orders pause the
loop for a second. Both publishers of a partition would pause at the same position, so failover could not hide it.

- A second matcher that runs all the time doubles the CPU time during a surge. Not built.
- Staggered pauses with a handover to the standby disconnect ITCH readers, and need a standby. Not built.
- Chosen: above 20,000 orders, a worker loads the previous checkpoint and reads the journal again from a replica, after the surge.
  It is tested in simulation; its duration was not measured.

A GLIMPSE snapshot is still built on the loop, at one dependent miss per order: about 0.5 s for 2 million, also not measured.

`Matcher.getBookView` had 13-16% of a standby's samples, because the matcher does not prefetch the views that only a `BookListener`
uses. A pass over each entry's symbols cut that to 3% but takes 11% itself. So a standby gains nothing, and an active publisher
only the symbol lookup of its reports. Prefetching the view in `RequestPrefetcher` would be cheaper.

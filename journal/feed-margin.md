# More margin on the feeds' second

## Problem

In [the runs with 250,000 subscribers](fan-out-at-full-size.md), slow readers needed about 750 ms to catch up, and the loss of an inner relay cost its subtree 0.8 to 1.3 s, although each edge relay had a new parent after 0.4 s.

## Shorter books

A slow reader's catch-up is the time that it takes to read its books. In a real surge, a book of ten levels took 75 bytes on average by the symbols' weights, and up to 108.
The 18 levels behind the best now are bit fields, as wide as the book's largest value: 61 bytes, and up to 81. Their checksum is a CRC of the bytes instead of 70 dependent multiplications.

These are catch-up times in ms, without the books' age, in a model with the relay's real classes, those books and 300 readers for 60 s. A cell is p99 / p99.9 / maximum.

| Reader | Before | After |
|---|---|---|
| 500 bytes every 100 ms | 464 / 521 / 721 | 426 / 487 / 596 |
| The same with 0.3% loss | 469 / 559 / 797 | 431 / 492 / 607 |
| 300 bytes every 100 ms, 0.3% loss | 658 / 788 / 1,057 | 602 / 674 / 887 |

Ten books still take two reads, so the floor is 300 ms. The rest is the queue of the pacer's probes for a higher rate. Five other pacers, which fell back to 80 to 90% of the measured rate or probed more slowly,
had a p99.9 of 446 to 498. The best would have taken over ten seconds to notice that a reader is fast again, so none was kept.

Shorter books let a stalled reader's queue pass its test's limit of 100 updates, so the overdraft for lost pings is now a third of the window instead of a half.

**The bit fields were withdrawn.** They had replaced book format 4 under the same number, and 0.4.0 was released with the earlier layout, so its subscribers would have rejected every update. Serving both layouts
would cost a relay a second encoding of each book and a second cache, for 8% of a slow reader's catch-up. Commit d22df17e has the codec.

## An inner relay's loss

Each of the six edge relays below it received twice the usual packets in that second, and sent a quarter fewer. It had written a `FeedStatus` to each of its 10,400 subscribers over TCP when it lost its parent, and another 100 ms later.
Subscribers now get that status only if the outage lasts 300 ms, or if they should move. The stale marks still go out at once, in the datagrams.

## An edge relay's loss

A subscriber that had lost any datagram in the last minute waited 300 ms longer before it left a silent relay. At the measured loss of 0.1 to 0.2% that is about half of them, and a slow reader then needs the rest of the second for its books.
It now waits 150 ms, in which it asks for a reply three times instead of four. Waiting only above some loss rate would have spared most subscribers, but not the last one.

## The edge relay's loop

A benchmark without sockets has 12,000 sessions, the real books and a publisher's interval of 10 ms. These ran side by side on a crowded host, in µs per datagram over five seconds:

| Version | Cost |
|---|---|
| Before | 6.0-6.9 |
| Inlining boundaries, as for [the matcher](apply-cost.md) | 6.0-6.5 |
| Bit fields and the CRC | 6.1-6.8 |
| **Both** | 5.2-6.2 |
| Both, without bounds checks | 5.5-6.0 |

The guess was that the checksum and the integers were most of the encoding. They were not: it is still a third of the time, and cache misses on books a sixth.

With real processes, a relay with 12,000 subscribers was stopped for 45% of the time, in pauses of up to 250 ms, at 500,000 orders/s. It kept its subscribers, the longest catch-up was 724 ms, and the check was clean (one run).

## WebSocket

Jackson's generator and `BigDecimal` took 1.8 µs for a top of book and 4.2 for ten levels, and a surge asks a relay for some 200,000 versions a second. `UpdateJsonEncoder` writes the same bytes in 0.3 and 1.3 µs.
The kernel now has half of such a relay's time, and Netty's path for pongs a tenth.

## A parent on a slow machine

Two runs on small machines had 20,833 subscribers on two edge relays, and the changes above. Times are in ms, and a range is over the six load processes.

| Publishers' interval | Cores lost by the active publishers' hosts | Their books' age, p99; a standby's | Healthy staleness p99 | Longest catch-up |
|---|---|---|---|---|
| 20 | 0.8 and 2.4, and 1.6 by an edge relay's | up to 296; 15 | 397-630 | 602-1,528 |
| 10, with power loss on an inner relay | 1.5 and 1.6 | up to 30; 24 | 165-231 | 499-568 |

The inner relay's loss cost 0.5 s. But as at full size, a slow parent set the tail of everyone below it while its sibling was idle, since a child left only a parent that was a second late.

A relay now reads another parent's status every 2 s, and moves if its own parent's machine is clearly slower, by the `HealthMeter` that replicas and gateways use. In simulation it leaves a parent that pauses for 80 ms of every 200 within 10 s, without a stale mark.
A real relay left a publisher that was stopped for 45% of the time within 6 s, and returned 15 s after its recovery; the check was clean.

| Option | Result |
|---|---|
| A second link to each child, which compares the two parents' confirmations | Not built: twice the links, and a confirmation per pass on each |
| Each parent reports the mean of its `lagMs` | Built first. Healthy publishers differed by 10 to 15 ms, by the phases of their probes and the replicas' reports, so children moved back and forth or never returned |
| **Each parent reports its own pauses** | No such bias, and a slow child stays where it is. It misses a slow network, and a backlog without pauses |

**It did not help in the one later run on small machines,** with 12,000 subscribers per edge relay. Both publishers of a partition had lost much, 2.3 and 1.7 cores. The first one's books were up to 298 ms old at p99 and the second's 30,
but the relay ended on the first, probably because their pauses differed by less than twice. Healthy staleness was 103-134 / 350-392 ms. A parent's recent peak of `lagMs` would tell those two apart, and is the next thing to try.
Slow readers caught up in 396 to 517 ms. Stalled ones took up to 470 ms in the three processes of one relay, and 886 to 1,497 in those of the other; one of the two relays had lost 1.4 cores. The check was clean.

`wex cluster plan` now sets the publishers' interval to a tenth of the subscribers' instead of a fifth. At 10 ms the edge relays' books were 14 to 24 ms old at the median, against 27 to 49 at 20 ms on more contended hosts, and their hosts took no more cores.

Subscribers of a slow edge relay still stay until it is a second late. Moving them sooner would add thousands of connection attempts whenever all edge relays are busy.

## What stands in the way

- **Staleness.** The p99 is the interval, plus the p99 of the books' age at the edge relay, plus the last hop. With 36 to 63 ms for that age on small machines, 150 ms needs hosts that do not pause.
- **Slow readers** need two reads for ten books, a third for the wait, and at times a fourth for the pacer's probe. One read would need books of 42 bytes.
- **TCP** costs what it did in the third release: two thirds of the loop's time are the kernel's, for one write per update. Only more threads would raise a relay's capacity, and not that of a core.

Whether 10,000 stalled subscribers change the orders' p99 was not resolved again. In four runs of half the surge with them and five without, the host was so contended that eight had a median of 0.1 to 9 s, with and without them.
When all 10,000 resumed at once they took 4.8 to 12 s, while the generator's threads left their sockets unread for 8 to 22 s of the run.

`wex chaos --seed 18945342` once had a late catch-up on a crowded host, with options that were not kept. Two runs with the defaults were clean, so its cause is unknown.

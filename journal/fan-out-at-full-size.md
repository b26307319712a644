# Where a book's time goes with 250,000 subscribers

## Problem

With [datagrams](feed-datagrams.md), an edge relay on a 4-core machine served 12,000 subscribers with a p99 staleness of 151 to 264 ms, against an aim of 150, and its event loop was saturated.
Slow subscribers caught up in 540 to 840 ms, against 450. Nobody had run 250,000.

The plan was to move acknowledgements off the loop and to batch system calls. The measurements showed other causes.

## The budget

Staleness is the subscriber's interval plus the age of its books at the previous round. These are the `feed` stage's p50 / p99 in ms, with `feed_interval_ms = 20`. Hosts' clocks differed by some milliseconds.

| Where | 250,000 subscribers, 24 edge relays, the full surge | 20,800 subscribers, 2 edge relays, half the surge |
|---|---|---|
| Publisher: median, worst | 7 / 19, 14 / 42 | 0 / 4, 15 / 67 |
| First tier, which includes the publisher's 20 ms | 32 / 59 | 23 / 73 |
| Edge relay | 34 / 80 | 24 / 74 |
| Healthy subscribers' staleness | 144 / 343 on a host with 7,143; 340 / 1,800 on hosts with 14,286 | 122-127 / 188-236 |

A tier adds about a millisecond, because it forwards on arrival. So the floor of the p99 is 100 ms, plus `feed_interval_ms`, plus about 5 for the path. On one quiet machine, three tiers have 112-116 / 126-135.
The rest was pauses, of which two were the product's:

| Cause | Evidence | Change |
|---|---|---|
| Full collections | 17 of 24 edge relays had one iteration of 180 to 400 ms, and three full collections where other relays had two. One with 12,000 sessions takes 184 ms. The serial collector makes one whenever the old generation or the metaspace grows; which of them it was is not known | A relay starts with 256 MiB, for sessions of 4 kB each, and every node with a metaspace threshold of 128 MiB |
| Young collections | About 30 of 20 ms each per edge relay. `Mac.init` copies its key for each datagram | HMAC over `MessageDigest`. One collection per 13 s remains, of 4 to 11 ms, for the source addresses that the JDK allocates |
| A slow source | A slow primary handed over and became a backup, so the publisher moved to exactly that machine. Its books were 88 ms old at p99, and it left a replica only at 150 ms | `LeadMeter`: a publisher moves once the other backup knows of saved entries 5 ms sooner. Round trips of probes were not used, since they miss a late replication |

## The edge relay's loop

A profile with 12,000 subscribers on loopback, at 6.6 µs per datagram: the kernel had 8% of the loop's time, and acknowledgements 18% in all. The rest was cache misses on books and sessions, and encoding. So `recvmmsg` was not built.

| Change | Gain |
|---|---|
| An acknowledgement counts as late after a round, not after 50 ms. A reader that polls ten times a second had looked slow half of the time. So had every subscriber of a relay that was behind, which then skipped their rounds | With the next row, 25,400 to 20,000 acknowledgements/s |
| `PackedBooks`: one message per round, and 12 bytes of header per book instead of 24. Ten tops of book now fit a slow reader's 500 bytes | Slow readers' staleness, p50 / p99: 177 / 411 to 164 / 356 ms |
| Load a book's record only if its encoding is outdated | With both rows above, 4.2-6.1 to 3.3-4.1 µs per datagram in a benchmark without sockets, on a crowded host |
| `-XX:-ClipInlining`, no bounds checks, the default trap limits | Nothing measurable in that benchmark |
| `changedSinceNs` in units of 100 µs | Two bytes per book. Not kept: it changed what subscribers are told, and fit no more books into a read |
| Loading all cache lines of a session before its round or its acknowledgement | Nothing in that benchmark: 4.5-5.0 µs with and without, three runs each. Not kept |

**The real loop is no cheaper.** These are alternated runs of 12,000 subscribers behind three tiers on 16 CPUs, at 400,000 orders/s, unchecked. A range is over two load processes.

| Version | Loop, cores | Senders, cores | Acknowledgements/s | Healthy p99, ms | Slow p99, ms | Slow catch-up, ms |
|---|---|---|---|---|---|---|
| 3fda334c | 0.75, 0.77 | 0.82, 0.86 | 25,500 | 130-133, 146-147 | 414, 421 | 510-710, 491-501 |
| 996b7ad8 | 0.79, 0.79 | 0.83, 0.82 | 20,100 | 133-134, 134-135 | 350-358, 364-369 | 413-479, 457-499 |

The second version also encoded books for which a slow reader had no credit, which it no longer does; that was not measured again. In the benchmark, a fifth of the time is encoding, a quarter is cache misses on books, and a fifth
is copying. No single part is above 12%. The next step would be one flat record per book with its version, change times and top-of-book encoding, or parents that send encoded books.

At full size, edge relays with 10,400 subscribers took 2.0 of their 4 cores, tunnels included. A loop per core would add its own upstream and encodings to that, so it was not built.

## A killed relay

A node accepted four connections per iteration, which protects a gateway's orders. A busy relay's iteration takes 2 ms. With 15,000 subscribers on three relays of one crowded machine, of which one is killed, one run each:

| Logins per iteration | Healthy staleness, p99.9 / maximum | Check |
|---|---|---|
| 4 | 1.5-1.7 / 2.1 s | 68 violations of `FEED_CATCH_UP` |
| **32** | 0.8-1.2 / 1.3-1.7 s | Clean |

These maxima are too high, because the first image from another relay counts from the book's last known event.

With 6,000 subscribers behind three tiers, an edge relay replaced a frozen parent 48 ms after it had noticed, and kept its subscribers. Those of a frozen edge relay went to the other two in equal parts. The check was clean.

## The second run at full size

250,000 subscribers on 36 hosts, in the full surge for 170 s, with all of the above. Ranges are over the 72 load processes.

| Measure | Result |
|---|---|
| Healthy staleness | p50 116-148 ms; p99 149-476, median about 185 |
| Slow readers' catch-up | 506-1,113 ms, median about 750 |
| Stalled subscribers' catch-up | Mostly under 650 ms. Up to 2.3 s in eight processes, whose host or relay was short of CPU time |
| Edge relays | 2.7 of 4 cores; no full collection after the warm-up; 1.9 acknowledgements per ten datagrams; 0.02-0.5% of the datagrams lost, and over 0.9% on two relays |

The tail now follows single machines. For the last 30 s one first-tier relay had iterations of up to 50 ms, and the books of all edge relays below it were about 100 ms old at p99, while its sibling's were 30.
A child leaves a parent only once that is a second late. A `LeadMeter` for relays would shorten that, but needs a second, idle link that reports its parent's confirmed time.

A model of a reader that takes 500 bytes every 100 ms, with the real `CreditWindow` and `ReadRatePacer`, reproduces the slow readers' tail. These are catch-up times in ms, without the books' age, as p99 / p99.9 / maximum:

| Bytes per book | No loss | 0.3% loss |
|---|---|---|
| 38 | 198 / 267 / 311 | 199 / 279 / 318 |
| 85 | 474 / 500 / 785 | 484 / 608 / 817 |
| 105 | 524 / 620 / 894 | 551 / 710 / 1,065 |

Longer pacing, a margin that grows more slowly or stops at 20%, a negative margin after a backlog, a smaller round, more pings and a longer average each left the p99.9 of the last row between 684 and 755. None was kept.
A lost datagram costs such a reader a whole pass over its books, so the lever is their size.

## Who was late in that run

Two kinds of subscriber missed the second, and the model above had neither cause. A slow parent cost 100 ms, and made nobody late.
The real client and relay in the simulator showed both, with 60 subscribers, 0.3% loss and the generator's reads of 500 bytes every 100 ms. Each row is one run.

**Slow readers.** In every load process some were handed books that were about 800 ms old, which is a queue and not a loss. With ten books of about 105 bytes, in ms:

| Version | Staleness p99 / p99.9 / p99.99 / maximum | Oldest book | Datagrams, acknowledgements per second |
|---|---|---|---|
| Before | 632 / 747 / 857 / 936 | 613 | 14.0, 5.6 |
| A paced reader's tail probes wait for its next round | 516 / 776 / 995 / 1,092 | 957 | 10.0, 3.3 |
| **And pacing lasts while it withholds books** | 502 / 599 / 679 / 805 | 532 | 10.0, 3.3 |
| The same, with another seed | 502 / 604 / 723 / 798 | 505 | 9.9, 3.3 |

One loss had started 30 s of tail probes, which a reader that acknowledges late got between most rounds. And pacing ended after 2 s of prompt pongs, which good pacing itself produces. The window then let 900 ms of books queue up.

**Subscribers of a relay that lost half of its CPU time.** Three edge relays did, for 3 to 30 s. Their input rose from 30,000 to 65,000-99,000 packets/s while their output halved: a silent subscriber sent twelve requests for a reply
in half a second, and the replies had no books. Acknowledgements waited behind the requests, so credit ran out, which made more subscribers silent.

The simulated relay needs 2.5 or 3 intervals per round, counting pauses of up to 120 or 250 ms. Its reads and rounds per iteration were scaled to 60 subscribers. Its packets take 300 or 100 ms, and in the second case a tenth of
the acknowledgements is lost. These are the stalled subscribers' longest catch-up and the healthy ones' longest staleness, in ms:

| Requests, in ms after the first | First case | Second case |
|---|---|---|
| Before: 0, 25, 50, 75, then every 50 | 1,942, 2,557 | 1,322, 1,684 |
| The same, and a reply has the books of a late round | 1,942, 2,252 | 1,322, 1,514 |
| 0, 25, 75, 175, 375 | 1,434, 1,708 | 1,225, 1,387 |
| Every 400, which would not repair a loss in time | 504, 1,140 | 612, 914 |
| **0, 50, 150, 350, and at least the announced extra interval apart** | 679, 1,208 | 913, 1,388 |
| The same with the TCP ping at the third request, which is too late to keep a relay whose UDP is blocked | 937, 1,114 | 758, 1,113 |

None of this has run on separate machines yet.

## An edge relay's power loss at full size

Before those changes, the three load processes on the lost relay had a staleness of up to 12.6 s, and catch-up times of 1.2 to 1.7 s. They shared two hosts, whose four cores were saturated from the fault to the end of the run:
with subscribers on 23 relays instead of one, a host sent 50,000 packets/s instead of 22,000. The generator's threads left sockets unread for 20 s of those 36.
A simulated client host at 50 to 70% of its CPU had a longest staleness of 0.9 to 1.2 s, and no repeated failover. So the hosts are the likely cause, which is not proven.

## What stands in the way

- **Slow readers' catch-up** is 410 to 500 ms on a quiet machine. Such a reader takes 500 bytes every 100 ms. It must read the datagram in flight and ten books of 75 to 95 bytes with their headers, which for some readers is four reads:
  400 ms plus the books' age of 25. One read fewer needs books that are a quarter shorter. Differences would probably not give that in a surge, where a book has dozens of events between two of its updates.
- **`wex load` takes about 19 µs per datagram** on a crowded host: a fifth in the kernel, a fifth for decoding, and the rest in cache misses of many small objects. Fewer clock reads and hash lookups saved nothing measurable.
  A small machine's tunnel takes about as much again. So it drives 7,000 checked subscribers with room to spare and 10,400 at 3.0 to 3.5 cores, but not 15,000. Two sockets each also limit a process to 9,000 under `ulimit -n 20000`.
- **The publisher's interval** is a sixth of the floor. Halving it sends about 1.7 times as many differences between relays, by the symbols' rates.

## Other loads

| Load | Result |
|---|---|
| 100 subscribers of all 12,000 symbols at 100 ms, one account, 20,000 orders/s | Clean, with a staleness of 82 / 131 ms; the relay took 0.36 cores. The 339,000 lagging books of an earlier run were most likely the generator's: this run had 365,000, because books expired while it closed its subscribers one by one |
| 10,000 subscribers that stall through the peak of 400,000 orders/s | Orders' p99 was 7.7 and 27 ms, against 6.7, 7.1, 35 and 40 without them. When all resumed at once, they were current in 580 to 910 ms, of which the generator's threads were behind for 490 to 840 |

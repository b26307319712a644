# Conflation and credits

## Problem

A reader of 5 kB/s must be current within a second, and a child relay reads thousands of times faster on the same protocol. Socket
buffers alone hold many seconds of the slow reader's data.

## Design

The alternatives here were ruled out by arithmetic, not built.

- **Credit window.** A fixed window needs to be about 2 kB for the slow reader, which would throttle a relay. A window granted by
  the client needs every client to estimate its own rate, and a stock WebSocket client cannot. So the server measures the rate from
  echoed pings and allows about 280 ms of it. In simulation, readers of 5, 50 and 500 kB/s have under 400 ms unread and use over 98% of
  their rate.
- **Encoding.** A fixed-width ten-level image is about 380 bytes, so ten take the slow reader 760 ms. Varints need about 150.
- **Differences.** A base per link would cost one encoding per child. A topic keeps only its previous version; whoever has that gets
  the shared difference, and everybody else the shared image.
- **Marking.** Visiting every subscription on every change is up to 10 million visits a second for 5,000 subscribers. A topic lists
  only its clean subscriptions, so marking costs as much as sending.
- **Staleness.** The age of an update's last event understates it, and a reference subscriber would double the load. Each update
  carries the time of its oldest event instead. `wex check` judges catch-up independently, from the journal.

## What went wrong

An overloaded client took its own unread sockets for silent relays, and the reconnections kept it overloaded. With 8,000 subscribers
pinned to one core:

| | Connection errors | Books behind at the end | Median staleness |
|---|---|---|---|
| Fail over at the timeout | 4,724 | 44,334 | 8.2 s |
| Confirm over 20 more loop iterations | 0 | 0 | 1.4 s |

Lowering the largest window from 1 MiB to 256 KiB, so that an overloaded relay would decode fewer superseded books, showed no gain (last
two rows below) and was reverted.

## Measurements

Single runs on 32 cores that other jobs kept at a load average of 17 to 44. In the
four that were checked, no subscriber saw a book that did not exist, and the one-second catch-up was violated.

| Subscribers (per edge relay) | Peak rate | Relay CPU | Relay memory | Staleness p50 / p99 | Catch-up |
|---|---|---|---|---|---|
| 2,500 (1,250), one tier, not checked | 1.5M/s | 67-71% | | 154 / 372 ms | 729 ms |
| 10,000 (5,000), 5 ms link | 600k/s | 98% | 338 to 339 MiB | 758 / 1,644 ms | 1,222 ms |
| 50,000 (5,000) | 600k/s | 99% | 329 to 331 MiB | 895 / 6,435 ms | 3,764 ms |
| 5,000 (5,000), 256 KiB window | 1.5M/s | 115% | 394 to 398 MiB | 957 / 2,152 ms | 2,161 ms |
| 5,000 (5,000), load average 7 at the start | 1.5M/s | 115% | 375 to 340 MiB | 790 / 1,837 ms | 2,579 ms |

The first guess was that the busy machine explained these. The last row shows that it does not: one relay cannot yet serve 5,000 subscribers
at the full surge. `benchmarks/itch` gave no figure at that rate in two runs, because the publisher closed the readers' connections.

With 5,000 subscribers, half of an edge relay's samples are in `write`. With 1,250, system calls take a third, and most of the rest goes to
upstream updates: a quiet symbol arrives up to 100 times a second although its one or two subscribers need 10 or 20. The next step is to
request each symbol from upstream only just before a round that needs it.

## Versions in flat arrays

This replaces the clean lists, and only relays get differences now. Profiles showed dependent cache misses: symbol lookups had 13% of a
relay's samples, marking 11%, and the timer heap 4%. A change now increments a version, and a round compares versions and prefetches 16
books at a time. Sessions share timers, and a subscriber without a backlog is pinged every 350 ms instead of 140 ms. These went in
together. The 20 ms link, with rounds timed to follow it, came second.

All are single runs on 16 cores. In the first two the order path was overloaded and threads waited for cores, so only their CPU shares
are roughly comparable. The last two have another setup, so the 20 ms link's own gain is not measured.

| Version | Setup | Active / standby publisher | Relay | Subscriber threads | Staleness p50 / p99 |
|---|---|---|---|---|---|
| Before | 2 partitions, 1.06M/s achieved, 2 relays, 2,500 subscribers | 87-97% / 46-54% | 82-94% | 99% | 280 / 2,045 ms |
| Flat arrays | the same, 1.12M/s achieved | 72-76% / 51-57% | 59-65% | 69% | 187 / 2,789 ms |
| 20 ms link | 1 partition, 750k/s, 2,000 symbols, 1 relay, 1,250 subscribers | 91% / 57% | 52% | 51% | 112 / 134 ms |
| Phase offset 11 ms instead of 8, reverted | the same; clean check | 88% / 58% | 53% | 54% | 116 / 139 ms |

Another run of the third row, under the profiler, had a p99 of 676 ms: a publisher stopped being current at the start of the peak.
Publishers and relays have no warm-up, and their compilers take 1 to 4 cores for the first 3 s of a run.

The roofline of a relay is its writes: at the measured 15-17 µs each, 1,250 subscribers need 20% of a core and 5,000 need 80%.
Decoding upstream updates takes about as much as the writes of 1,250. Not built: requesting ten levels only for the symbols that have a
ten-level subscriber, and requesting a symbol only before a round that needs it (by arithmetic a third of the updates at 1,250
subscribers per relay, but three quarters at 5,000).

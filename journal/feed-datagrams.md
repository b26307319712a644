# Conflated books as datagrams

## Problem

250,000 subscribers at 100 ms needed about 130 edge relays. A probe in C sent 500 bytes to each of 12,000 sockets from one four-core virtual machine. Over TCP it delivered 40,000 updates a second, and
collapsed before 80,000, with delays of 2 to 7 s. As datagrams it delivered 180,000 within 33 ms, and one thread could send 220,000. Packets were the limit, and TCP's acknowledgements double them.

The second release's `benchmarks/feed-congestion`, with 7,000 TCP subscribers at 250 ms that need 83,000 packets/s, one run each:

| The network carries | Outage | Packets are dropped for | Staleness p99 | `FEED_CATCH_UP` violations |
|---|---|---|---|---|
| 110,000 packets/s | 0.3 s | 2 s | 604 ms | 4 |
| 90,000 | 0.1 s | 2 s | 484 ms | none |
| 90,000 | 0.3 s | 4 s | 825 ms | 10 |
| 90,000 | 1 s | 7 s | 2.9 s | 1,745 |
| 78,000 | none | the whole peak | 1.3 s | 10,804 |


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

## Design

`docs/feed-datagrams.md` has the protocol. These were the choices.

- **The current book repairs a loss.** A subscription remembers only the datagram that carried its last book. If an acknowledgement reports that one as lost, the subscription needs an image again, as a new one does.
  A relay stores no datagram.
- **A confirmation names the datagrams that it needs,** as a mask of 64 bits. The first idea, that all since the last acknowledgement must have arrived, would make most losses cost an acknowledgement and a repair.
  In a surge the next round replaces every book anyway, so with the mask a loss costs nothing.
- **A late datagram is a lost one.** One comparison then refuses duplicates and replays too, and the messages keep the order that they have over TCP.
- **HMAC-SHA256,** which the login uses already and every language has. With the CPU's SHA instructions it takes about an eighth of a relay's time. AES-GCM was not tried.
- **Books start on TCP,** so a blocked path delays none. The price is six more packets per connection.
- **At most 100 books.** With more, a round takes several datagrams, and a confirmation seldom has them all under loss. TCP writes such rounds more cheaply.
- **Two probes tell three failures apart:** a reply over UDP means loss, one over TCP alone a blocked path, and none a dead relay. UDP counts as blocked only five requests after the TCP answer.
  Otherwise all subscribers of a relay that has paused would fall back to TCP at once, and overload it.

## Loss

In simulation: 80 subscribers of ten books, 40 bursts of orders, and 5% each of loss, duplication and reordering in both directions. The time from a burst's end until a subscriber is current, in ms, as p99 / maximum of 3,200:

| Change | Ten levels, interval 0 | Ten levels, 100 ms |
|---|---|---|
| Only heartbeats reveal a lost last datagram | 580 / 1,595 | 395 / 625 |
| Three pings 50 ms apart follow the last books, while the average loss is above 0.2% | 300 / 555 | 305 / 545 |
| **Four, for 30 s after a loss in either direction** | 290 / 555 | 295 / 485 |

No subscriber moved or fell back. With 15% each, the second row's p99 was 565 to 665 ms and its maximum 1.5 s, still without a move.

The interval first grew with any loss. Back-to-back datagrams overtook each other in the first simulated network, which showed that one late datagram then slowed a subscriber of every update for seconds. It now grows from 5%.

## Slow readers

A reader of 5 kB/s must read its backlog and then one image of each book. These are the longest of 32 simulated catch-ups of a reader whose thread is slow, in ms, after a pause of all relays:

| Change | No pause | 500 ms | 700 ms |
|---|---|---|---|
| Datagrams with 230 ms of credit | 516 | 1,388 | 1,591 |
| A confirmation clears the marks of a silence, instead of new images | 516 | 1,026 | 1,227 |
| 170 ms of credit | 486 | 1,045 | 1,232 |
| Packed books: about 95 bytes for ten levels instead of 150 | 289 | 844 | 1,043 |
| **Pacing** instead of the short credit | 236 | 772 | 972 |

The hello and the challenge were first padded to 1,400 bytes, to find paths that drop long datagrams. That looked like the cause of the first row, but without it the 500 ms case only went from 1,451 to 1,388. The padding stayed out, since it takes such a reader 280 ms.

`wex load`'s slow readers take 500 bytes ten times a second. Thirty of them in simulation, with ten levels:

| Credit | Catch-up p50 / p99 / maximum | Acknowledgements/s | Datagrams/s |
|---|---|---|---|
| A window of 170 ms | 370 / 690 / 790 | 6.0 | 7.9 |
| Pacing, refilled at each acknowledgement too | 420 / 580 / 625 | 3.3 | 12.5 |
| Pacing, backlog detected 50 ms above the fastest round trip | 325 / 490 / 555 | 3.3 | 9.9 |
| **The same, but not below 110 ms** | 330 / 540 / 700 | 3.3 | 9.9 |

The third row halved the rate of a reader that reads continuously, whose own round takes it 100 ms. With the top of book, the last row has 155 / 330 / 375.
**The aim of 450 ms is missed for ten levels.** An image and its headers are 1,060 bytes, just over two reads, and each probe for a higher rate adds one or two. A book's 24 bytes of header are the next thing to shorten.

Real runs on a crowded host had a longest catch-up of 640 to 770 ms before pacing, and 537 to 576 ms in two runs with it.

The first pacer could start without a measured rate, after two late acknowledgements in a quiet market, and then never gave credit again. In a run with 8,000 subscribers on a crowded host, 940 books stayed stale.
`DatagramFeedTest.shouldKeepUpAfterLateAcknowledgementsInAQuietMarket` covers it.

[A later entry](fan-out-at-full-size.md) shortens those headers, and has the runs at full size.

## Relay capacity

With 8,000 of the default subscribers on loopback, one thread took 12.7 µs per datagram on a crowded host. Only a third was the kernel's, so `sendmmsg`, which saves a part of that third, was not built.
Authentication and sending were about 45%, and the rest mostly cache misses on sessions and books.

| Option | Result |
|---|---|
| A whole relay per core behind one port | Not built. Each needs its own upstream, acknowledgements reach the wrong one, and quotas and the credential lease would be shared between threads |
| Rounds in parallel, while the loop waits | Not built. One descheduled virtual CPU would stall all |
| **Two threads that authenticate and send,** each with a socket on the same port | 12,000 subscribers at 150,000 orders/s, 115,000 datagrams/s: the loop took 0.55 cores and the senders 0.64 together. One run |

On four-core machines, before pacing: 12,000 default subscribers on one relay, 750,000 orders/s and `feed_interval_ms = 20`, unchecked. Healthy staleness was 111 to 124 ms at p50 and 156 to 167 at p99, against an aim of 150.
The loop was saturated, each sender took 0.37 cores, and 0.14% of the datagrams were lost. Slow readers caught up in 700 ms. The previous release had a p99 of 2.2 to 4.9 s. The loop is the next limit: reading acknowledgements could leave it too.

One relay on loopback with 12,000 symbols, 20,000 orders/s and healthy subscribers at 100 ms, one run each:

| Subscribers | Cores |
|---|---|
| 8,000 over TCP, with packed books | 0.64 |
| 8,000 as datagrams, all threads | 0.67, and 0.64 after the pacer's fix |
| 5,000 WebSocket, each book through Netty's pipeline | 0.81 |
| **5,000 WebSocket, a round framed in one buffer** | 0.53 |

In those runs, on a host with a load average near 55, p99 staleness was 153 ms over TCP, but 238 and 263 ms as datagrams. The cause is not traced. The suspect is the pacer, which two late acknowledgements of a healthy subscriber start for 2 s.

One account's 100 subscribers of all 12,000 symbols were accepted, and took 0.12 cores and 456 MiB of the relay. They did not keep up: 339,036 books lagged at the end. They shared one thread of the load generator, which is the likely limit.

So datagrams save packets, not CPU time. `wex cluster plan` takes 120,000 updates/s per edge relay for them, and half of TCP's 40,000 for the other two. WebSocket was not measured on small machines.

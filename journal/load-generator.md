# The load generator

## Problem

Latency is measured from the intended send time, so every delay of the generator is charged to the exchange. It has to
offer 1.5 million messages/s over 600 sessions, and several million on one, while it records every message.

## Choices made by reasoning, not measured alone

- **Sessions are placed by system calls, not by messages.** A session at rate r makes about (1 - e^(-rT))/T writes a second
  when a loop iteration takes T. The largest of 600 Zipf sessions has 14% of the messages but about 1% of that cost.
  Sessions go to the cheapest gateway, largest first; the list is then cut into ranges for shards and threads.
- **No index of open orders.** A session has an array of 8-byte entries, and a small set of the orders that the exchange closed.
- **Busy is a reserved value in the histogram**, so merging threads, seconds and shards needs no second count.
- **One gap tracker per partition, shared by all threads.** Per-thread gaps would report a dead gateway as a dead partition.
- **A selector waits in whole milliseconds**, so the last 2 ms before a request spin, or park in 50 µs steps.
- **The warm-up runs against a gateway inside the process**, which covers the socket path and sends the cluster nothing.
  It uses a profile, so a workload's own source still starts cold.

## Cost per message

The guess was 100 ns. All runs: one session, 8 million/s offered, against the in-process echo gateway, JDK 17, on 32 cores
shared with builds and other clusters. They are single runs, and the load average makes them incomparable.

| Version | Load average | Sender's CPU per message | Rate |
|---|---|---|---|
| First, under a profiler | 35 | 652 ns | 1.25 million/s |
| With the three changes below | about 130 | 613 ns | 0.78 million/s |
| The same with transparent huge pages | about 130 | 512 ns | 1.05 million/s |
| With the three changes | about 60 | 541 ns | 1.29 million/s |
| The same with transparent huge pages | about 60 | 410 ns | 1.73 million/s |
| Huge pages, and Agrona's bounds checks off | about 60 | 430 ns | 1.75 million/s |

In the first version's profile, the largest items were compressing the history (about 330 samples), the cache miss on a
cancel's target (115), and the atomic operations of `SingleWriterRecorder` (70). So a fast sender now passes its messages to a
second thread, targets are loaded in a loop of their own, and histograms are published once per loop iteration.
That history took about 48 bytes per request with its answer. No run had an idle machine, so the gain of these changes is unproven.
The CPU time includes spinning while the echo gateway is behind.

## One fast session

At 1.5 million messages/s on one session, the sending thread needed 620 to 700 ns per message and fell behind. Its profile against the echo gateway had two large items:

| Item | Share | Change |
|---|---|---|
| Compressing the history | 15% | The sender only copies raw records. A second thread compresses them, and a third writes, so that a slow disk does not stop the compression |
| LZ4 on loopback | 15% | A regression of the [flush policy](flush-policy.md), which probes on every network: two loops that are saturated from the start never measure under 400 µs. Loopback is now never compressed |

CPU time of the sender per message, in two alternated series of four runs on a busy machine: 576-823 and 470-676 ns before, and 540-604 and 387-426 ns with both changes. They were not timed apart.
On a cluster, one session then kept its schedule at 1.5 million/s (send lag p99 0.3 to 0.7 ms in the first three seconds), and the gateway was the limit.
Reading the clock for each order's deadline takes another 6%, and stays.

## Nasdaq's executions

| ITCH 5.0 message | Rows, on the one session of its symbol |
|---|---|
| Add (`A`, `F`), delete (`D`) | an enter, a cancel |
| Partial cancel (`X`) | a replace with a lower total, which keeps priority |
| Replace (`U`) | a cancel and an enter |
| Execution (`E`, `C`) | an IOC order at the resting order's price |

The cluster reproduces 5,874 of the 5,978 executions in the midday extract, with a clean check. A throwaway price-time book
in Python gives the same number. The figure quoted with the data, 5,543, did not come out of any mapping tried:

| Treatment in the Python book | Reproduced |
|---|---|
| `E` and `C` become IOC orders at the resting price (chosen) | 5,874 of 5,978 |
| `C` at its printed price | 5,787 |
| No IOC order if the resting order is already gone | 5,862 |
| `C` ignored | 5,786 of 5,897 |
| `C` cancels its shares (`--cancel-repriced`) | 5,897 of 5,897 |

In Nasdaq's own book, every one of the 5,897 `E` executions hits the head of the best level, but 62 of the 81 `C` executions
hit an order further back. They trade at a price other than the displayed one, so presumably they rank at that price. An IOC
order takes the head instead: 56 `C` executions differ, and 48 later `E` executions find the wrong order there. The option
stays off because it drops real trades.

## Failures

- The first surge ended with "subscribers failed: null". A rate-limited subscriber's timer read a socket that was still
  connecting, which happened only on a saturated machine.
- A replay at 30,000/s on a cold cluster got 138 `busy` answers and so missed 17 executions. Compare only runs without `busy`.

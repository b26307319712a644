# Write pacing

The problem: on the 4-core VMs, traffic passes through user-space tunnels. A write returns before its packet has cost anything,
so an event loop never batches more than its own speed forces it to. One gateway or load host at 150,000 messages/s with 600
sessions lost packets (`separate-machines.md`).

## Design

| Question | Options | Choice |
|---|---|---|
| What is limited | A least interval per connection; a packet budget per event loop | The budget. A fixed interval that suits 20 sessions allows 30 times too many packets with 600 |
| When | Whenever the address is not loopback; by the handshake's time; by probes | Probes. A fast LAN must not be paced, and a handshake's time is mostly cold HMAC code |
| Whose round trip | The loop's lowest; each connection's | Each connection's. One peer on the same host would otherwise turn pacing off |

A probe is a heartbeat with one payload byte, which older peers ignore. Loopback connections send none, and only test a flag.

## Measurements

Single runs of an 8 to 12 s surge, unchecked. Cells are p50 / p99 in ms. **The p99 mostly shows which VM lost its CPU during that
run** (`large-clusters.md`), so only the p50, the packet rates and the CPU time compare.

Two partitions, 4 gateways, 4 load hosts, no spinning, and a prototype without the cost per round. The last two columns are the
busiest gateway's machine at 750,000/s.

| Cost per write | 375,000/s, 150 sessions | 750,000/s, 300 sessions | Packets/s, in + out | Cores |
|---|---|---|---|---|
| none | 9.3 / 25 | 13.2 / 41 | 139,000 | 1.96 |
| 25 µs | 11.1 / 33 | 14.8 / 52 | 116,000 | 1.76 |
| 50 µs | 10.8 / 55 | 14.1 / 71 | 73,000 | 1.52 |
| 100 µs | 11.6 / 39 | 27.3 / 2% busy | 40,000 | 1.14 |
| 200 µs | 18.7 / 39 | 33.1 / 71 | 21,000 | 0.82 |

I had expected the best value near 100 µs. That was wrong: the tunnel batches packets to one peer by itself, and carries about
75,000 packets/s each way before it drops any. So I chose 20 µs, which only keeps a loop below that limit.

Eight partitions, 16 gateways and 16 load hosts at 1.5M/s, on a0613f8:

| Variant | Runs |
|---|---|
| 150 µs per round and 20 µs per write (chosen) | 11.9 / 26, 12.6 / 28 |
| No pacing | 12.9 / 26 |
| 500 µs per round | 13.2 / 32 |
| 1,000 µs per round | 12.6 / 27 |
| 500 µs per round, and CUBIC instead of BBR | 12.6 / 32 |
| Without spinning: paced, then unpaced | 11.1 / 30, 12.9 / 40 |

With 16 partitions and 32 gateways, a primary receives 26,000 packets/s from different peers. 456c8f3 therefore charged more for
links between nodes. It lowered that rate but not the latency, and I removed it again.

| Cost per write to a node | 2.4M/s | Median load host's p99 | Packets/s into a primary |
|---|---|---|---|
| 20 µs (chosen) | 16.9 / 52 | 37 | 26,600 |
| 80 µs | 17.0 / 64 | 34 | 17,200 |
| 160 µs | 19.8 / 77 | 41 | 10,200 |

On a cluster of adequate size, pacing gains 0.3 to 1.8 ms at the median and nothing measurable in the tail.

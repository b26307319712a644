# Write pacing

The [flush policy](flush-policy.md) has since replaced the rounds and their constants.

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

The best value was expected near 100 µs. That was wrong: the tunnel batches packets to one peer by itself, and carries about
75,000 packets/s each way before it drops any. So the choice was 20 µs, which only keeps a loop below that limit.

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
links between nodes. It lowered that rate but not the latency, and was removed again.

| Cost per write to a node | 2.4M/s | Median load host's p99 | Packets/s into a primary |
|---|---|---|---|
| 20 µs (chosen) | 16.9 / 52 | 37 | 26,600 |
| 80 µs | 17.0 / 64 | 34 | 17,200 |
| 160 µs | 19.8 / 77 | 41 | 10,200 |

On a cluster of adequate size, pacing gains 0.3 to 1.8 ms at the median and nothing measurable in the tail.

## Second pass: compression, and a cost for each class of link

Four partitions, 8 gateways and 8 load hosts, unless stated; single unchecked runs of 10-20 s.

First the floor under load, at 750,000/s with 400 µs between writes: 9.3 / 18 with 32-byte messages, and 10.1 / 21 with 96. So packets
matter far more than bytes, and the network alone doubles the unloaded floor.

**The monitoring caused the worst second.** Every run had a spike 3 s in, when the script first read `/latency` and `/proc` on every
machine. The later runs read them only before and after the load. Earlier benchmark series also read `/latency` during the load.

| Change | Load | Without | With | Kept |
|---|---|---|---|---|
| LZ4 on paced writes | 600 sessions, 1.2M/s and 1.5M/s | 10.1 / 36 and 13.0 / 42 | 10.4 / 46 and 13.5 / 66: no gain | |
| The same | 2 sessions, 600,000/s and 300,000/s | 76 / 816; 154 MB/s into one gateway | **6.7 / 17**; 36 MB/s | yes |
| Up to 6 ms of jitter in the window (different VMs) | 1.5M/s | 0.03-0.19% busy | 0.002-0.08% | yes |
| One load thread, and so one packet budget, per host | 1.5M/s | 12.7 / 34, 12.5 / 37 | 11.9 / 30 | yes |
| 40 µs per write, and separate rounds for links | 1.5M/s | 11.9 / 30; best hosts 19-23 | 11.6 / 29, 12.2 / 31; best hosts 15-19 | yes |
| 70 µs per session write | 1.5M/s | | 14.8 / 31, 14.2 / 29 | no |
| 110 µs per link write, and hedges after 6 ms instead of 2 (not timed apart) | 16 partitions, 4.8M/s | p50 19.4; median host's p99 43; 1.6% busy | 16.9; 33; 0.6% | yes |
| No spinning; `reply_policy=primary` | 1.2M/s | 10.4 / 46 | 12.2 / 37; 12.5 / 40 | no |

The run with 70 µs that gave 14.8 / 31 had one election. In both 16-partition runs, the session with 690,000/s saturated its gateway's
thread. Sixteen gateways for 16 partitions gave 18 / 55 at 3M/s.

LZ4 was chosen over the delta codec because it needs no knowledge of the frames, so it also covers replication. On loopback, CUBIC or Reno
instead of BBR did not change the cost of a write in a C microbenchmark.

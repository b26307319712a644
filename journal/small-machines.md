# The redesigned order path and feed on small machines

## Questions

One machine cannot answer these, because loopback has no packet limit, no round trip of 3 ms and no neighbors.

1. Do one flush policy and one window, developed on loopback and in simulated time, work where each packet costs CPU time in a tunnel? The last release refused 1.4 to 2.9% of half the surge there.
2. Does work leave a slow machine, and stay put otherwise, when the slowness comes from a real hypervisor?
3. How many subscribers at 100 ms can one 4-core edge relay serve with datagrams, and how many with TCP?

The smallest cluster that answers them runs half the surge: 2 partitions, 4 gateways and 4 load hosts, which is 14 machines. The third needs four more, for the publishers, the relay and two hosts of subscribers.

A second, shorter series asks the same of the retuned flush interval, window and feed pacing, which the first series prompted and only a simulation has checked.

## The order path

Half the surge for 20 s, with `benchmarks/hosts`, hosts in the order that they came, no spare gateway, and no check. Each load host talks to one gateway. A range is over the four load hosts.

| Series | Commit | Busy, % | p50, ms | p99, ms | Packets/s sent by a load host |
|---|---|---|---|---|---|
| 1 | 9fe8ec8f, before the window | 6.0, 2.4 | 9-24 | 34 to infinite | 53,000-77,000 |
| 1 | 34f627f0 | 0.88, 11.8, 0.61 | 8-12, 12-19, 11 | 23 to infinite | 55,000-76,000 |
| 1 | d7052dd | 2.4 | 11-15 | 31 to infinite | 36,000-38,000 |
| 2 | b6e4f357 | 25, 31, 16 | 15 to infinite | infinite | 30,000-53,000 |
| 2 | d7052dd | 20 | 13 to infinite | 65 to infinite | 31,000-37,000 |
| 2 | d91f78b, unsynced and without a deadline | 0.48 | 11-17, and 572 on one | 22-42, and infinite on one | 13,000-37,000 |

The second run of each of the first two rows reused the first run's processes, because a step of the script did not return. That also lost the runs of the releases between them.

The second series had other machines, some with older processors, and the hypervisor withheld 1 to 2.5 of the 4 cores of some gateways and load hosts. So the series cannot be compared with each other.
Within each, the redesign is **no better than the last release** by these few runs, and far from the 0.05% that is the goal.

- The first flush policy sent nearly twice the release's packets. An interval that follows the round trip removed about half of that excess.
- That change and the number of matching slices do not explain the second series. In runs of 15 s, the default refused 18%, no round-trip term 13%, eight slices 16%, and both 20%.
- The primaries are not the limit: replication took 2 to 3.5 ms at p50, and their loops' iterations under 2 ms at p99.
- Orders waited for the window, for 4 to 27 ms at p50 of those held, at gateways whose loops were mostly idle. The worst gateway's load host had up to 65% busy replies, and the best one's 1.5%.
  The window's behavior on a path whose delay varies from 4 to 30 ms is the next thing to examine.
- No primary handed over. A slow gateway sent its sessions away in at least two runs, once before the load had begun. In others it kept them, perhaps because no gateway had room.

## One edge relay

12,000 subscribers of the default mix at 100 ms on two hosts, during half the surge, with `feed_interval_ms = 20`. One unchecked run each; a cell has both hosts.

| Commit | Healthy staleness p50, ms | p99, ms | Slow subscribers' catch-up, ms | Books that never caught up |
|---|---|---|---|---|
| d7052dd, TCP | 248, 224 | 4,903, 2,245 | 3,160, 3,247 | 13,226 |
| 34f627f0, datagrams | 124, 111 | 167, 156 | 713, 697 | 0 |
| b6e4f357, with pacing, on the second series' machines | 121, 127 | 151, 264 | 838, 835 | 0 |

The relay's loop used a whole core in both runs with datagrams, and its two sender threads 0.4 to 0.5 each. It received 1.4 million datagrams for the 3.7 and 4.1 million that it sent, of which under 0.2% were lost.
So acknowledgements are the first cost to cut.

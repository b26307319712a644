# Where a feed is not current within a second

The manual lists exceptions to guarantee 5. This entry says which of them can have no fix, and which are open bugs.

## Without a fix

| Exception | Argument |
|---|---|
| A partition has no primary with a backup | No replica can then say that the journal has no later saved entry. A book may be current, but to call it so would be a guess |
| A node or subscriber gets no CPU, or its network carries less than one image a second | The bytes cannot arrive. [Smaller windows](bugs/124-late-books-in-a-surge.md) moved the limit by 50 ms |
| A failover takes up to 0.8 s | It is within the second, but adds to any other delay. A silence must exceed the 300 ms between heartbeats, and packets limit a relay |
| A subscriber leaves a lagging relay only after a while | The lag must first have lasted long enough to be measured, and thousands of logins must be [spread](feed-catch-up.md) |
| Heavy packet loss on TCP, and a subscriber's own slow link | See below |

A subscriber sees only its own connection. Take two runs: in one its relay freezes, or only its path to that relay is slow; in the other, a network that all subscribers share drops or delays the same packets.
Until it connects elsewhere, it sees the same in both. In the first it must do so within 0.9 s. In the second that attempt is useless, and if all subscribers make it, [hundreds of times as many books are late](bugs/018-reconnections-under-loss.md) as if none moves.
So each policy is late in one of the two. The library moves at once the first time, and waits longer once it has evidence of loss, or if its relay reports no lag of its own.

## Fewer silences over TCP

What can change is how often loss causes a silence. Linux waits 200 ms before it retransmits, and then doubles that, so two losses in a row exceed the 400 ms.
These are single runs of the real programs in a network namespace, on a host with a load average of 90 to 200. 100 subscribers over TCP read at 100 ms for 20 s, while packets to them were dropped at random.
Each cell has the new connections, less the 20 of a run without reconnections, and the staleness p99.

| Retransmission timeout | 10% loss | 30% loss |
|---|---|---|
| 200 ms, doubling | 27; 333 ms | 191; 1,513 ms |
| 200 ms, linear | 26; 331 ms | 213; 1,550 ms |
| 50 ms, linear | 3; 190 ms | 132; 606 ms |
| 20 ms, linear | 1; 147 ms | 87; 406 ms |
| **50 ms, linear, as the relay's socket options** | 7 and 2; 210 and 202 ms | 119; 621 ms |

The first four rows set the namespace's defaults. A first try of a short timeout showed no gain, because a socket inherits it from its listener, and the relays had not been restarted. 50 ms with doubling was not measured.

Faster retransmissions might deepen a congestion. 400 such subscribers need 4,800 packets/s. After an outage of 0.3 s, for 12 s:

| Retransmission timeout | At 5,200 packets/s: connections; p99 | At 4,200: connections; p99; packets offered |
|---|---|---|
| 200 ms, doubling | 80; 610 ms | 666; 1,384 ms; 69,000 |
| **50 ms, linear** | 13; 872 ms | 532; 1,167 ms; 77,000 |
| 20 ms, linear | 193; 552 ms | 589; 1,258 ms; 80,000 |

Those include about 12 other connections. So congestion is neither cured nor clearly worsened. 50 ms was chosen because it is above Linux's delayed acknowledgement of 40 ms.
A subscriber whose system delays them longer gets some needless retransmissions; that was not measured. The option needs Linux 6.15.

## Open

| Bug | What a fix needs |
|---|---|
| [19](bugs/019-all-publishers-restart.md): all publishers of a partition restart | A replica that serves books, since no other process has them |
| [1131](bugs/1131-relays-lack-different-partitions.md): each relay lacks another partition, and cannot reach the others | Several upstreams per subscriber |
| [1132](bugs/1132-frozen-next-relay.md): the next relay is frozen too | Parallel attempts, measured in a failover at full size |

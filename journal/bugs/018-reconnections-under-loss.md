# Bug 18: packet loss makes subscribers reconnect, which adds to the loss

Status: open.

**Found by.** The runs with 150,000 and 250,000 subscribers, and `benchmarks/feed-congestion`.

**Symptom.** On a network without spare capacity, subscribers miss the one-second limit. After repeated silences and one lost packet, a
subscriber takes up to 2.9 s to leave a dead relay.

**Cause.** A subscriber cannot tell lost retransmissions from a dead relay. It must try another within about 750 ms to keep the limit, and
that costs more packets than staying.

**Attempts.** A subscriber that has seen packet loss now keeps its longer wait when it moves. That changed little. The benchmark itself
overloaded the three cores at hand, which sent about a tenth of its orders per second, so these are single runs of a copy with 2,000
subscribers, 30,000 messages/s and an outage of 0.3 s:

| Packets/s | Version | Connections in 10 s | Staleness p99 | `FEED_CATCH_UP` violations |
|---|---|---|---|---|
| 26,000 | fbfc45e | 896 | 1.1 s | 20 |
| 26,000 | now | 1,449 | 1.1 s | 20 |
| 19,000 | fbfc45e | 10,491 | 4.4 s | 8,577 |
| 19,000 | now | 9,219 | 4.0 s | 7,356 |

An idle standby connection would make each later move cheap. It was not built: it needs a new message and twice the connection quota, and
saves nothing at the first move. The two large runs were not repeated.

**Test.** `DelayedUpdatesTest.shouldNotReconnectBecauseOfPacketLossAlone`, an expected failure.

**Cost.** None.

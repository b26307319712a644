# Bug 18: packet loss makes subscribers reconnect, which adds to the loss

Status: fixed.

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

A standby connection was then built as a prototype. A subscriber unsubscribes on the connection that it leaves, gets no heartbeats there, and
returns to it with one ping at the next silence. Its wait never doubles, which would remove the 2.9 s. These are single runs of the same copy on
four CPUs, as connections in 10 s and `FEED_CATCH_UP` violations:

| Packets/s | Unchanged | Without the doubling | The same with a standby | Never moving |
|---|---|---|---|---|
| 26,000 | 1,055; 0 | 750; 4 | 727; 0 | 6; 5 |
| 24,000 | 2,499; 45 | 3,067; 80 | 2,031; 376 | 5; 3 |
| 22,000 | 6,959; 2,677 | 8,527; 3,995 | 4,092; 2,926 | 12; 10 |
| 19,000 | 12,105; 8,549 | 13,916; 11,186 | 7,316; 6,771 | 45; 3,081 |

The standby saves 19 to 41% of the connections, but about as many books are late: the first move is as costly as before, and every move sends all
images again. It also needs a protocol change and twice the connection quota, so it was not kept. The last column shows that the moves cause most
of the violations, but such a subscriber never leaves a frozen relay. Some remain even then. The two large runs were not repeated.

Resuming without full images was then built as a prototype of its best case: on a new connection the client asks only for books newer than its own, and
gets not even a confirmation of the others. These are alternating runs of the same copy on four CPUs of a crowded host, as connections and violations:

| Packets/s | Unchanged | Without images |
|---|---|---|
| 26,000 | 920; 1 | 612; 0 |
| 22,000 | 6,016; 2,882 and 6,746; 3,140 | 6,570; 2,907 and 6,747; 2,801 |
| 19,000 | 11,226; 7,992 | 10,995; 8,355 |

It does not reduce the collapse, so it was not kept. The likely reason is that the images take one or two of a reconnection's 18 packets. Unchanged, the
staleness p99 was 1.0 s, 2.3 to 2.6 s and 4.0 s at the three rates, and the longest catch-up at 26,000 was 2.0 s. At the lower rates, 440 to 10,381 books were
still behind when the run ended.

`benchmarks/feed-congestion` itself, with its defaults, ran once on 24 CPUs at a load average of 105 on 32. It sent 300,000 requests/s, of which 66% got `BUSY`.
The first second had 6,321 drops and 92 connections, and the others none. The check was clean, with a catch-up of 971 ms.

**Fix.** Books come as [datagrams](../feed-datagrams.md). A loss delays no later update, and a subscriber can ask a silent relay again every 25 ms, where TCP retransmits after 200 ms and then doubles that.
It also sees each loss, so it knows when to wait longer, and the relay lengthens its interval. A subscriber that chooses TCP, or whose UDP is blocked, still depends on TCP's retransmissions: [bug 455](455-tcp-subscribers-reconnect-under-loss.md).

**Test.** `DelayedUpdatesTest.shouldNotReconnectBecauseOfPacketLossAlone` and `DatagramFeedTest.shouldBeCurrentWithinASecondWithoutReconnectingOnALossyPath`.

**Cost.** A second socket per subscriber.

# ITCH over MoldUDP64

## Problem

A publisher serves at most 40 ITCH readers, each over its own TCP connection. Exchanges multicast this feed as MoldUDP64, and members' feed handlers expect that.

## Choices

| Question | Chosen | Not built |
|---|---|---|
| Where does a relay get the messages? | It logs in at a publisher like any reader. Publishers already have equal bytes, replay and failover | A stream through every tier. It would need flow control and replay on the links, and would delay the conflated books. One account's 32 relays, each with a multicast group, suffice |
| Who gets packets? | The destinations in the cluster file | Registration by a request packet. Its source can be forged, and 20 bytes would start a stream of megabytes per second |
| Who gets answers? | Listed addresses only | Anybody. An answer is 70 times as long as its request |
| Old messages | A login at a publisher for that reader, which reads 64 packets ahead of its requests | Only the last seconds. Nassau's client starts at sequence 1 by default, and would never have synchronized |
| A new session name | The channel follows it, and readers start again | Continuing the old name. MoldUDP64 has no login that could tell a reader whether its messages survived |

After a rejected login the channel asks for the newest message instead of its next one, which may be of a lost history. Readers see a gap and request it, so one mechanism covers both cases.

The client library's `ItchClient` was not reused: it blocks in its own selector, so it can neither share a relay's event loop nor run in the simulator.

## Checks

`MoldIT` reads a day with Nassau's `MoldUDP64Client`: it starts late, loses packets and gets End of Session. `MoldChannelTest` has failover and random requests in the simulator.

On loopback at 380,000 messages/s, which is one partition's share of the surge, two of Nassau's readers each got all 4,214,332 messages. The second started 4 s late, and caught up within 2 s
with 42,354 requests. The relay took 0.42 cores meanwhile, in one run on a crowded host.

Multicast has been tried only [on one machine](leads-feeds.md). A frozen publisher stopped a channel for 2.5 s, until [bug 1120](bugs/1120-frozen-publisher-stops-itch.md).

# The FIX gateway

## Problem

A FIX session has one sequence over all symbols, so the merge order of the partitions' reports has to outlive a machine, together
with the sequence numbers and the used ClOrdIDs. Native gateways keep nothing durable.

## What is journaled

Chosen: requests and native reports are the inputs of a second state machine, and FIX messages are derived from them. That costs
two replication round trips per order. The options below were rejected by reasoning, not measured.

- Forwarding an order before it is saved would save one round trip. But the next primary could then get a fill for a native ID
  whose ClOrdID it does not know, and would give the member's resend a second ID.
- Journaling the encoded messages takes about 280 bytes instead of 116, and a resend has to re-encode the header anyway.

## Not resending orders

The first plan was to trade through `TradingSession` and re-forward every unanswered request after a failover. Two traces on paper
broke it:

1. A paused primary wakes, and its `TradingSession` logs in with a higher number and resends order X. The new primary has already
   told the member that X was busy.
2. X gets `BUSY`, which is lost with the primary. The cancel behind it gets `NOT_OPEN`, which is in the stream. The new primary
   replays that answer and resends X, which now rests: the cancel has overtaken its order.

So `NativeLink` uses each journaled login number once, resends only cancels, and turns what the replay leaves unanswered into busy.
It is a plain connection with no retry queue, and FIX needs no equivalent of `UNAVAILABLE`. The cost: the few orders in flight at a
failover get busy, and only once every partition is up, because the state machine does not know a symbol's partition.

## Library

| Option | Finding |
|---|---|
| QuickFIX/J | Its sessions own threads, timers and a synchronous store, so the simulator cannot run them, and it allocates per field. The tests use it as the independent engine and validator |
| Artio | Not tried. Its session layer needs Aeron and its own archive, and its codecs a generator in the build |
| Philadelphia 2.0.0 | Chosen for parsing, encoding and constants. `FIXConnection` numbers a message as it writes it, spins on a full socket and only gap-fills, so the session layer is ours |

Reading its source showed what needs a guard. The parser accepts any BeginString and a negative BodyLength, which moves its position
backwards. `asFloat` goes through a double, `asInt` overflows silently, and timestamps with microseconds are refused.

## ClOrdIDs

Each new order needs a negative lookup, which cannot wait for a disk. An index on disk therefore still needs a filter of 2 to 5
bytes an ID in memory, an asynchronous path that holds up the session, and a rebuild before a wiped node can serve.

Chosen: 64-bit fingerprints in extendible hash tables in native memory, and one bitmap for 64 consecutive counter values. A page
split moves 208 keys, so there is no rehash pause. The snapshot is a copy of the arena. The trade-offs: a collision refuses a new
ID (n²/2⁶⁵ a session and day), memory grows all day with random IDs, and only the last 4,096 closed orders answer a status request.

At the daily limit, 20 million random IDs took 13.8 bytes each, and the failover 464 ms (one run; load average 20 to 55, confined
to 14 cores). A wiped node needed 102 s until it was ready, nearly all of it to copy 7 GB of old logs.

A guess that was wrong: counter IDs were expected to stay under 1 byte. Three interleaved prefixes took 1.04.

## Elections

The first system test with Philadelphia failed: loading classes for the first Logon paused the primary for more than the 45 ms that
partitions allow, and the election disconnected the member. A partition's election is invisible to members, but a FIX engine
reconnects after 1 to 30 s. Shards now tolerate 2 s of silence and send heartbeats every 100 ms instead of every 10 ms.

A backup proxies bytes to the primary. Refusing would cost an engine one reconnect interval per wrong host. Serving sessions on
backups would keep two thirds of the connections through a failover, but needs exactly-once forwarding of inputs between FIX nodes.

## Tests

`RandomFaultsTest` passed seeds 1 to 1,000. Of seven planted bugs it caught six by seed 2: resending orders, resending no cancels,
busy before the replay ends, an unsaved inbound MsgSeqNum, no duplicate check, and a miscounted mass cancel. In 15 seeds it missed a
snapshot without stream positions, which `FixStateTest` now covers.

`MalformedInputTest` found one defect: a MsgType of NUL produced a BusinessMessageReject without its required RefMsgType.

## A session that dropped every order after a failover

`FixIT` hung once in CI: no fill followed a kill of the FIX primary. 96 more kills under heavy CPU load did not repeat it. I suspected
the election, a crash of the new primary, and QuickFIX/J's choice of host; all were wrong. Twelve initiators on one shard made
each kill test twelve logons, and one of about 115 hung.

Its log showed a new order between the resent messages 408 and 409, written by another thread, and our gateway still expected 409 a
minute later. So 409 had overtaken 408 on the wire (inferred; I have no packet capture). We dropped it, and repeated a ResendRequest only
at a Heartbeat, which a member that keeps sending orders never sends. The gateway now also repeats it once no resent message has come
for a second. Queueing early messages instead would need memory per session, and a limit with the same fallback.

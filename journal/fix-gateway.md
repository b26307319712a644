# The FIX gateway

The parser, the ClOrdID set and the queueing limit described here have been replaced; see [fix-validation](fix-validation.md) and
[fix-session-state](fix-session-state.md).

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
| Philadelphia 2.0.0 | Chosen for parsing and constants, and at first for encoding. `FIXConnection` numbers a message as it writes it, spins on a full socket and only gap-fills, so the session layer is ours |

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

`FixIT` hung once in CI: no fill followed a kill of the FIX primary. 96 more kills under heavy CPU load did not repeat it. The suspects were
the election, a crash of the new primary, and QuickFIX/J's choice of host; all were wrong. Twelve initiators on one shard made
each kill test twelve logons, and one of about 115 hung.

Its log showed a new order between the resent messages 408 and 409, written by another thread, and the gateway still expected 409 a
minute later. So 409 had overtaken 408 on the wire (inferred; there is no packet capture). The gateway dropped it, and repeated a ResendRequest only
at a Heartbeat, which a member that keeps sending orders never sends. The gateway now also repeats it once no resent message has come
for a second. Queueing early messages instead would need memory per session, and a limit with the same fallback.

## Cancel on disconnect across failovers

The promise check saw orders survive 7.06 and 7.34 s with a grace period of 2.5 s. Neither case kept the documented promise. The runs'
journals were gone, so their faults were reproduced in the simulator.

- **The primary was paused, and then a node wiped.** Each new primary started the whole period again, so three failovers turned 10 s into
  16 s. The start is now a journal input. Using the last entry's time instead would cancel at every failover of an idle shard.
- **Both backups were killed.** The primary keeps its native logins for 2.2 s, until it steps down, and only then do the partitions start
  their 7.5 s. Closing the native login at a logoff would make that exact, but drop copies need its reports. The documentation was wrong,
  and now gives the real bound.

## The queueing limit

The first thresholds were 100 ms of socket backlog, and 256 KiB unsaved for 5 ms. The second also refused 481 of 2,000 orders only
because the simulated backups were far away.

| Option | Outcome |
|---|---|
| Time every request | Rejected by reasoning: class loading or one descheduling would refuse a lone order |
| Subtract the lowest save latency once | Rejected by reasoning: the VMs' p99 round trip is three times their lowest |
| Sample one entry at a time | Failed 2 of 20 seeds: a sample could start in mid-flight, and made the distance too short |
| **Time each request behind 32 others, when it is read and when it is saved** | Kept. An expired order is not forwarded, and a busy report is journaled for it |

**The limit costs throughput past saturation.** Offered 80,000 and 130,000 messages/s on crowded CPUs, a shard with the old thresholds
executed 76,000 and 116,000, at a p50 of 17 and 59 ms. With the limit it executes 42,000 to 71,000 and 44,000 to 56,000. At first its
iterations took 5 ms, and 94% of the orders that it saved had expired, whichever session sent them. Not storing refused orders changed
no total by itself. Also refusing the largest senders early left 47% expired, in one run, and the same total.

On 32 cores, two pinned shards with 100 sessions each executed 68,000, 58,000 and 24,000 messages/s of 150,000, 220,000 and 320,000 offered
(one unchecked run each). In the last, an iteration's p99 was 9 ms, and half of a primary's time was in the kernel. Each active session costs
four socket calls per iteration, and a refusal saves at most the two of its native link. So refusing orders does not shorten an iteration to the
limit, and nearly all expire. Without the limit, ever longer iterations amortized those calls. One native connection per shard would halve
them; it is not built.

## QuickFIX/J and a node without a primary

QuickFIX/J 2.3.1 resets its host index after every successful connect. A node that was cut off from its peers accepted and then closed,
so an engine that listed it first would never have tried another. Such a node now stops listening. A frozen process still accepts.

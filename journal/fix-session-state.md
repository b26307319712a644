# Resets, ClOrdIDs and the limits of a FIX shard

## A sequence reset must lose no fill

Many engines send ResetSeqNumFlag at every Logon, which discarded the fills from while they were away. FIX has no acknowledgement, so the gateway cannot know
what else the engine has missed.

| What counts as received | Outcome |
|---|---|
| Whatever was written to the socket, or preceded a Logout | Rejected: an engine that has stopped reading loses fills |
| Whatever is older than a few heartbeats | Rejected for the same reason: such an engine may keep sending |
| Nothing | Safe, but each reset repeats the whole day |
| **Whatever preceded an answered TestRequest** | Kept. One TestRequest per heartbeat interval, and only while fills are unconfirmed |

The state machine cannot read old messages from disk, and copying them under new numbers would be unbounded work in one input. So messages have an index that no
reset restarts, and a list holds the indexes of the unconfirmed ones. A reset maps the new numbers to a range of that list in constant time, and the sender
reads them as it does for a resend. The list has fills and what arose while logged off. Repeating every acknowledgement too would be complete, but would show
old reports to each engine that resets.

## Exact ClOrdIDs

A 64-bit fingerprint refused a new ID about once in 90,000 days of 20 million. A longer hash is still not exact, and checking a hit against the journal needs an
asynchronous disk read inside the state machine. So the IDs are stored, with 64 consecutive counter values sharing one record. Counter IDs still take under 2 bytes.
UUIDs take up to 90 instead of 20, the bounds in `ClOrdIdSetTest`. The record's address doubles as the key under which orders are found, so that lookup is exact
without a second copy.

A duplicate of a pending request waits in a list behind it. Waiting for all earlier requests would need no index, but one partition that is down would then hold
up the answers for the others.

## Replaying the released journal

Each of these changes alters the stored messages, and so the state hash. The rules therefore change at a journaled input. One trap: state that the old snapshot
lacks, such as an order's flags, must not be collected while replaying old inputs either, or a node that replays would differ from one that loads the snapshot.
So a replace that states flags is refused for an order from before the upgrade, and earlier fills are not repeated.

A mistake: amending OrderQty to CumQty made `wex check` report every such replace. The checker's event hash had been adapted, but not its comparison of a request with
its answer, and no test had such a replace. A load run on a real cluster found it.

## The wait in the shard

The first 32 unsaved requests used to be untimed, so a lone order could trade after a pause of any length. Now each is timed. Two wrong versions came first:

- Subtracting the usual save time from the whole wait let a fast save hide time in the socket. The two parts are now bounded separately.
- `QueueDelayController` forgets its estimate after an idle second, and then takes the next sample, a stall included, for the path. The shard keeps an estimator of its own.

An order that is lost with a primary comes back seconds later, because the next one asks the engine to resend it. The first rule made it busy if it was first sent before the
takeover, judged by the member's own two timestamps. That was wrong: an engine keeps sending to a paused primary after the takeover, and 20 such orders traded 150 to 510 ms late.
A failed proxy loses orders without any takeover. Now a resent order is busy if it was first sent before the connection's Logon. Its MsgSeqNum decides when the timestamps are equal. The cost is that an order which an engine
stored while it was disconnected is busy too. A limit on the age of every resend would also refuse orders that only the member's own gap has delayed.

The wait in a backup's proxy was first left out, although two of a member's three endpoints are backups. After a pause of 310 ms, 11 orders traded 20 to 290 ms late.

| Option | Verdict |
|---|---|
| The backup inserts a FIX field | Impossible with TLS, which ends at the primary |
| The backup closes connections after a pause | Every garbage collection would log members out |
| The backup wraps each read in a frame that states its wait | Not enough: after a cut, TCP retransmitted orders that then traded up to 529 ms late. The link to the order gateway had the same fault |
| The receiver compares the sender's timestamps with their lowest delay | Without a round trip there is no scale for the jitter margin |
| The frame also states when it should arrive, on the primary's clock | Chosen, with the `LinkProber` that order gateways already use. It costs 14 bytes for each frame, a copy at each end, and five probes a second |

The link to the order gateway uses the same prober and the `InputTime` message. It probes only every 200 ms, because each session has its own link.

The first byte tells a proxied stream from a direct one, so no port is added. A backup reads its members with the primary's own class, so waits also add up if a stale route chains two proxies.
A connection is timed from its accept, because an order can wait with its Logon during an election.

The cost is busy replies on a noisy machine. With synced journals, single orders 20 ms apart got 4 to 5% busy at a load average of 39 on 32 cores, and 10 to 16% at 55 without
the warm-up, counting the order gateway's and the partition's. A quiet machine was not measured.

## Limits in total

A fixed share per session wastes most of the memory. Refusing everyone above an equal share once the shard is three quarters full would stop ordinary sessions, whose
4,096 closed orders exceed that share. Chosen: a session may hold three times what is free, like the dynamic thresholds of a switch's shared buffer. The primary
decides, because memory use differs between nodes, and journals the decision. It lasts for the day: a refused ID is not recorded, so it must never be accepted later.

## A silent order gateway

A cancel waited for the link's idle timeout of 2 s. Leaving after a short silence would also leave a healthy gateway that holds the cancel for a partition that is
down, so the link probes first. A primary for which every gateway times out hands over. Refused connections do not count: with all gateways dead, handovers would only
keep disconnecting the members.

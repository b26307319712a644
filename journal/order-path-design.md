# Design choices on the order path

These were decided by calculation before the first line of code. The measurements are in `order-path-latency.md`. The inputs: a
small socket read or write costs 4-10 µs, a match 0.1-0.2 µs, and the budget for stored bytes is 64 per message for the journal and
64 for results.

## An entry is a batch, and a position is a byte offset

One header and checksum per input would add 36 bytes to a 60-byte input. So an entry holds whatever one event loop iteration
read. With byte positions, a lagging backup or publisher needs no index, and a segment file is `position / length`. Any range can
be missing and written later in place, so **repairing a flipped bit and backfilling an empty disk are the same code**.

Each entry holds its predecessor's checksum. Bytes left behind by a torn write can then never be read as a continuation.

## No event log: reports per session, and publishers follow the journal

The obvious design has one event log, indexed by session, that publishers also read. A report is 104 bytes, and 116 with a
checksum and a back pointer: nearly twice the budget, and a replay would need one disk read per report. Instead:

- Each session's reports are delta-encoded into its own block of 128. A replay reads only that session's blocks. Memory holds
  one position per 4,096 reports.
- Publishers read the journal (60 bytes per input, already batched) and run the matcher themselves. There is one order book
  implementation, and the replica's cost is one copy per batch.

The delta codec is ours, not LZ4, because replicas must produce identical bytes to repair each other, and a compression library
does not promise that across versions.

## Resend blindly, skip at the primary

The obvious failover has the gateway read events up to the new epoch before it resends. That is an extra round trip, and
it fails to work for an input without a report (one from a fenced login). Instead each entry records the gateway's last link
sequence number, at 20 bytes per gateway and entry. The gateway resends its whole window at once, and the primary skips by number.

## Status messages carry state, not events

A login result as an event can be missed during a failover. `SessionStatus` instead carries the session's current login, and is
sent after every subscription. The same holds between replicas: `PeerStatus` is heartbeat, recovery answer and hash comparison in
one. A lost status needs no recovery path.

## Snapshots from a second state machine

| Option | Why not |
|---|---|
| Pause a backup while it writes | Leaves one copy for the duration, and stalls members if that backup replies |
| Copy-on-write pages in the matcher | A check on every write, and every future state machine has to do it again |
| **Replay the journal into a second instance on a background thread** | Chosen. Costs the matching work twice and a second copy of the books while it runs; also checks determinism |

## A repeated partial cancel is not harmless

A partial cancel states the new total, so repeating it seemed harmless. That is false. Send *reduce to 50*, then *replace to 200*. Both
take effect, the answers are lost, and both are resent. The replace is a duplicate, but the reduce applies again, leaving 50. A
resent partial cancel therefore carries the next order ID that was sent after it, and is a duplicate if the partition has seen that
ID. `OrderEntryTest.shouldNotLetAResentPartialCancelUndoALaterReplace` gave 50 before the rule and 200 after.

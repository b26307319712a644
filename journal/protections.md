# Protections

## Problem

Add optional protections and trading status without changing a byte of what earlier journals produce, and without slowing orders
that use none. The alternatives below were rejected by reasoning and not built.

## Where each one is enforced

| Protection | Chosen | Rejected |
|---|---|---|
| Cancel on disconnect | Gateways tell the primary which logins are connected. It times the grace period and journals `DisconnectInput` | The gateway sends a mass cancel: nobody does if it died with the member. Journaled heartbeats: an idle journal would grow |
| Order rate | A token bucket per member at the gateway | In the matcher: a flood would still be journaled, and the limit would be per partition. The price is a limit per gateway |
| Size limits, collars, kill switch | In the matcher, from journaled rules | At the gateway: it knows no last price, and an order in flight would pass the kill switch |
| Member identity | A hash of the name | The row number or lowest session: an edit of the file would change it |
| Repeated commands | Inputs that set a state, then an audit record with the command ID | The record first: a failover between two entries would mark a half-applied command as done |

A rate refusal is `REJECTED` only where `BUSY` would be true. A resent order over the rate gets `UNAVAILABLE`.

A new primary journals only the rules that the journal lacks. Journaling differences would let a replica with an old file undo a
command. So an edit of the files needs `wex admin publish-config`, and a primary warns of differences.

A change of status takes a `symbolSequence`. Otherwise two different published books would have the same number.

## Cost

An enter tests one flag of its session and one bit per symbol; the flags of an order use the last free byte of its 64. With 1,000 resting
orders, alternating on one thread (5th percentile / median of batches, ns): 102 / 134, 120 / 124 and 99 / 130 before; 103 / 134, 122 / 128 and
100 / 138 after. The third pass in order-book.md more than recovers that.

## Checking

The reference exchange implements every rule separately, and a property test compares the bytes of 1.5 million inputs with random
protections, halts and snapshots. Without journals the checker knows neither members nor collars, so it lists a symbol as unchecked if
one of their cancels comes no later than its first difference.

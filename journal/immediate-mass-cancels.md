# Mass cancels that take effect at once

## Problem

Mass cancels ran in steps of 256 orders, oldest first, and their orders traded in between. Behind another member's mass cancel of 4 million orders,
one of 1,000 took 3.5 s, and 744 of its orders filled. A member that did not know a partition's mark got `DUPLICATE` and kept its orders.

## Keeping covered orders from trading

| Option | Outcome |
|---|---|
| Remove all in one input | Seconds for 4 million orders |
| Test each resting order in the matching loop | Every trade pays, and fill-or-kill, post-only and the notional limit would each need the test too |
| While any mass cancel is unfinished, simulate the sweep, remove the covered orders that it meets, and then match as usual | Chosen. The matching loop is unchanged, and the same simulation values an order against the book |

An order that meets more covered orders than the sweep limit gets `BUSY` and removes none. Removing as many as allowed would drain the book sooner, but each
such order would stall the partition like a full sweep.

Searching a session's unfinished mass cancels for each order is unbounded, because a member can queue thousands. Only the widest per symbol, and the widest for all
symbols, can decide, so those are indexed.

On a cluster, behind a mass cancel of 1.16 million orders that took about 2 s, another member's 1,000 were gone after 5 and 12 ms in two runs, and none filled.

## The orders of earlier logins

An order's record has no byte left for a login number. IDs increase, so the mark at a login separates the earlier orders from the later. A session keeps 64 such
marks. Beyond that the two oldest merge with the lower mark, so a very old retry can miss an order but never reach a later one.

## Old journals

Version 1 of the rules is version 2 with no limits and two flags, so there is no second matcher to keep. A format 2 snapshot has no login marks, while
a replay of the same journal collects them. Both are reset at the upgrade, or replicas would diverge at the first mass cancel.

## Checking it

`wex check` had passed runs in which a resent order filled after its cancel was answered. The new check failed 21 of the first 317 simulator seeds, before
gateways and the library sent `highestSentOrderId`. It kept failing once only the gateway did: an application can retry an order whose first copy never reached this connection.

A first draft concluded from any `CANCELED` with reason `MASS_CANCEL` that the oldest mass cancel with a higher ID had been sequenced. That is wrong for one
that covers earlier logins, so it now draws no conclusion while an earlier mass cancel is unanswered.

# Isolation on the market data ports

## Problem

One subscriber could stop a relay or a publisher for all others: with a failed TLS handshake, a flood of subscription changes, incomplete WebSocket messages, a snapshot
of a large book, replays from a slow disk, or simply by taking every slot. Limits existed per connection, but their product exceeded the machine.

The alternatives below were ruled out by reasoning, not built.

## Quotas

A fixed share per account does not fit: there may be 600 accounts, but one vendor or one load run needs most of a relay. An account may instead use four fifths of what
the others leave, a dynamic threshold as in shared switch buffers. The totals rose by a quarter, so that one account keeps the previous limits.

Reading every table for memory that does not follow its quota found three more cases. A subscription table kept its capacity after an unsubscription from all symbols.
An output buffer kept the capacity of its largest round. And an incomplete HTTP request of tiny headers took about 30 times its size once parsed, before any login.

## Subscription changes

Twelve bytes ask for 4,000 changes, and each change was a message to the parent. Pausing a flooder's socket is not enough, since one read holds a thousand requests. It also
delays the pongs of an honest subscriber that resubscribes to everything after a failover, which would then fail over again. Fair queuing by request is unfair, since requests differ
in cost by a factor of 4,000.

So a request is split into steps of one subscription, and plain round robin over accounts and their connections is fair. An unsubscription from all symbols discards the
requests queued before it. Toward the parent, changes are conflated by state, like books.

## Snapshots

The snapshot copied one book at a time to the heap, so one large book stalled the feed. A scan in priority order cannot be resumed cheaply once its next order may have gone.
Rebuilding from the ITCH log reads the whole day, and a permanent copy of the books costs a core during a surge.

The matcher's order records can be scanned by index, which survives any input. The scan and every change during it go into runs of 24-byte records. Order IDs increase with time
priority, so sorting each run by ID and merging them while sending yields the final state in the right order, without a hash table or a second copy.

## Measurements

Single runs on one machine, with 32 cores at a load average of 35 to 70 from other jobs, so the gaps are upper bounds. The previous version's figures are from the reports of each fault.

| While | Before | Now |
|---|---|---|
| 40,000 pairs of requests for all symbols, then 20 connections repeating them | all subscribers frozen for 15 s | another subscriber's books at most 41 ms old; 16 ms without the flood |
| 4,000 TLS connections each leave 256 KiB incomplete | heap exhausted | the relay grew by 77 MB; books at most 200 ms old |
| Two snapshots of 2.8 million orders in one book | feed stalled for 1.5 s | 1.8 and 0.9 s per snapshot; longest gap of a live reader 36 and 5 ms, and 13 ms without |
| 32 replays of 106 MB each | not measured on this disk | longest gap of a live reader 22 ms |

## Not solved

Rounds of updates are not scheduled by account. A large group of sessions yields to other groups after 16,384 subscriptions, but an account that spreads its full quota over
many intervals can still make others wait for one pass over its subscriptions.

## Fuzzing

The first fixed mutations of an admin request stopped the primary: a missing field of a nested record was null, and only the outer record was checked.

# The capacities at their limits

**Problem.** The manual's capacities had been tested one at a time, in cheap shapes, and [several did not hold](bugs/860-replaces-leak-heap.md). Each was run at its limit and just past it, on real processes.

Each node saw a machine of the documented size, through a preloaded `sysconf`, so it planned and deferred as it would there. No control group enforced that size; the figures are peak resident memory.
One run each, with all nodes on three CPUs of a crowded machine, so the times are upper bounds. There was one partition, publisher and gateway.

| Capacity | At the limit | Just past it | Peak, MB | Documented, MB |
|---|---|---|---|---|
| 5,000,000 open orders in 65,535 symbols, each replaced twice, with 78 bytes of attributes and its own level and list | Two snapshots and checkpoints, `orders` (8 s), an emptied replica and publisher (49 s), a cold start (77 s) and `close` (25 s) worked, without an election | `OPEN_ORDER_LIMIT` | Replica 4,442, publisher 4,446 | 5,670, 5,120 |
| 4,000,000 open orders of one session | Accepted | `OPEN_ORDER_LIMIT` | Replica 924 | 5,650 |
| A sweep of 25,000 orders | 25,000 fills | The rest is canceled with `SWEEP_LIMIT` | | |
| 65,535 symbols in a partition | As in the first and the next row | `cluster start` and `list-symbol` refuse, and name the limit | | |
| 65,535 accounts, of which 65,527 trade, with 65,535 symbols | `status` (5 s), `set-limits` (14 s), `find-order`, `close` (20 s), `next-day` (37 s) and `open` worked, **with elections** | `cluster start` and `add-member` refuse | Replica 908, gateway 460 | 9,840 for a replica |
| 1,000 partitions | Only planned (28 s) | `cluster plan` refuses | | |
| 3,000,000 subscriptions of one feed account | Served, and a second account got 600,000 | `SubscribeRejected` | Relay 790 | |
| Feed connections, with a limit of 20,000 open files | 15,796 of one account, and 17,545 in all | The first is refused with the cause. The total was **closed without one** | Relay 815 | |
| 32 ITCH and 8 GLIMPSE readers of one account | Logged in | Rejected with `S` | | |
| 100 console pages | Served | Status 503 | | |

## What it showed

- Collections caused elections with the most accounts: [bug 848](bugs/848-commands-pause-large-replicas.md). That run preceded its second fix. In it, replicas also stalled for up to 0.6 s while they listed 65,535 symbols at the start of a day.
- One port gets eight ninths of the file descriptors, so that the others keep some. The manual had stated all of them, and now says so.
- A request could not hold a configuration of a dozen full partitions: [bug 1191](bugs/1191-long-admin-requests.md), found by calculation.

## Not run

A running cluster of 1,000 partitions, 40,000 feed connections (the hard limit of open files was 20,000), the byte limits of connections' buffers, and FIX's 20 million ClOrdIDs, which [an earlier release ran](fix-gateway.md).

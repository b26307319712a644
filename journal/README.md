# Design journal

Each entry records one decision: the problem, the options with their numbers, what failed, and the choice. Entries describe the code
as it was when they were written; [the manual](../docs/architecture.md) describes it as it is. Start with `order-path-design.md`,
`order-book.md` and `write-pacing.md`. The testers and reviewers in these entries are models.

[The index of bugs](bugs/README.md) has one entry for each: who found it, its cause, its fix and its test. [One entry](cost-of-the-fixes.md) has what the fixes cost together.

## The order path

| Entry | Subject |
|---|---|
| [real-exchanges](real-exchanges.md) | How real venues partition, replicate and deduplicate, and why a partition has three replicas |
| [order-path-design](order-path-design.md) | Batched entries, reports per session and resending after a failover, decided by calculation |
| [order-book](order-book.md) | The matcher's data structures, cache misses and long sweeps, against exchange-core |
| [apply-cost](apply-cost.md) | A replica's CPU time per order: batched report logging, inlining boundaries, the opening, and why half was missed |
| [protections](protections.md) | Where collars, limits and self-trade prevention are enforced, and what they cost |
| [immediate-mass-cancels](immediate-mass-cancels.md) | Keeping orders from trading while a mass cancel removes them, and replaying the earlier rules |
| [auctions](auctions.md) | When an auction is sequenced, cancels that wait for it, pricing in steps, and the journaled clock |
| [auction-bounds](auction-bounds.md) | Bounding an auction's duration, its queue and the cost of an imbalance |
| [auction-screening](auction-screening.md) | Rule 201 and notional limits for orders that wait for an auction |
| [matcher-memory](matcher-memory.md) | Memory that follows the open orders, for replaced IDs and sessions' lists |
| [capacities](capacities.md) | Each stated capacity, run at its limit and just past it |
| [drop-copy-merge](drop-copy-merge.md) | Merging any number of sessions' reports in order and in bounded memory |
| [hidden-shares](hidden-shares.md) | Reserve and hidden orders and minimum quantities, at no cost to a plain book |
| [price-bands](price-bands.md) | Limit up-limit down with bounded memory and work |
| [trade-breaks](trade-breaks.md) | Breaking a trade without a history of trades in the matcher |
| [matcher-limits](matcher-limits.md) | Bounding the work of sweeps and the total of open orders |
| [independent-reference-book](independent-reference-book.md) | Why a tester's book of rules 2 differs from rules 3, case by case |
| [order-path-latency](order-path-latency.md) | The changes that let one machine carry the surge, in the order in which they were tried |
| [warm-up](warm-up.md) | Why the first surge of a process was its slowest |
| [cpu-plan](cpu-plan.md) | Time slices, pinning, the number of gateways and JVM options |
| [one-partition](one-partition.md) | One partition at 1.5 million messages a second, against Aeron Cluster |
| [replica-loop](replica-loop.md) | Acknowledging to both peers, matching in slices or on a second thread, and the cost per message |
| [order-age](order-age.md) | Measuring an order's whole wait, stopping at a stall, and sharing the window |
| [two-order-limits](two-order-limits.md) | A queue limit on running clocks, and a deadline for everything else |
| [primary-backlog](primary-backlog.md) | How much a primary matches per iteration, and the surge's refusals by cause |
| [sequencing-first](sequencing-first.md) | A primary whose own matcher may lag, and admission by the fastest replica |
| [disk-bottleneck](disk-bottleneck.md) | Where the surge's time goes, the bytes on its one disk, and matcher threads or more partitions |
| [congestion-window](congestion-window.md) | One window from measured queues, holding orders during a late sync, and a saturated gateway |
| [pause-backlogs](pause-backlogs.md) | Refusals after pauses on half-idle machines, and when the window closes |
| [report-source](report-source.md) | Changing the replica that sends reports, without work per session |
| [slow-machines](slow-machines.md) | One health measure, and when a primary or a gateway gives its work away |
| [failover-pause](failover-pause.md) | Why a killed process closed its sockets late; the failure detector; the standby connection |
| [network-cuts](network-cuts.md) | Reaching a primary through its backups, and when to ask members to move |
| [write-pacing](write-pacing.md) | Packet budgets and compression on virtual networks |
| [flush-policy](flush-policy.md) | Batching writes by load on every network, sleeping under load, and why there is no native transport |
| [late-loops](late-loops.md) | Why gateways on small machines refused orders: a trace of their iterations, compression, and dating input |
| [edge-latency](edge-latency.md) | Time slices for writes, the cost of a socket call, the generator's stalls, and packets on small machines |
| [message-versions](message-versions.md) | Optional fields without a longer frame header |
| [stale-orders-in-the-library](stale-orders-in-the-library.md) | Orders that wait for a login, and mass cancels that do not know the mark |
| [order-tracker](order-tracker.md) | Open orders and positions in the client library, through restarts and void fills |
| [lists-and-trade-channel](lists-and-trade-channel.md) | Open-order lists, member-wide cancel, the symbol directory, and the `TRADES` session |
| [logins-and-resends](logins-and-resends.md) | Fencing resends and confirming logins per partition, so that gateways store nothing |
| [event-loop-isolation](event-loop-isolation.md) | Exceptions, name lookups, descriptors, log floods and short timers |
| [bad-peers](bad-peers.md) | Limits per connection, fuzzing and login storms |
| [fix-gateway](fix-gateway.md) | Replicated FIX sessions, ClOrdIDs and the choice of library |
| [fix-validation](fix-validation.md) | Validating FIX from the dictionary, and which fields have no effect |
| [fix-session-state](fix-session-state.md) | Sequence resets that lose no fill, exact ClOrdIDs, and the limits of a shard |
| [fix-session-cases](fix-session-cases.md) | QuickFIX's session acceptance cases: queueing behind a gap, and what differs on purpose |
| [fix-routes](fix-routes.md) | Returning OnBehalfOfCompID as DeliverToCompID at no cost to other sessions |
| [fix-cost](fix-cost.md) | The CPU time and memory of a FIX request, beside QuickFIX/J |
| [fix-overload](fix-overload.md) | Floods and overload of a FIX shard |
| [fix-load](fix-load.md) | The FIX gateway's speed, and how its sessions are checked |

## Storage and recovery

| Entry | Subject |
|---|---|
| [synced-journal](synced-journal.md) | Syncing by default, on any two journals |
| [direct-appends](direct-appends.md) | Direct I/O into zeroed segments, and what else did or did not shorten a sync |
| [disk-throttling](disk-throttling.md) | Why a long peak refused orders, and keeping the output log in memory while the disk is slow |
| [surge-time](surge-time.md) | Where the full surge's time goes, against the floor and a build without the queue limit |
| [burst-drain](burst-drain.md) | How fast a replica drains a backlog, and what each change gained |
| [deferred-writes](deferred-writes.md) | Keeping the output and ITCH logs in memory throughout a surge |
| [edge-tail](edge-tail.md) | Why quiet sessions had the slowest requests, and the order of writes |
| [exact-dating](exact-dating.md) | How exactly an order's wait is measured, and half the surge on small machines |
| [overload-detection](overload-detection.md) | The least refusals that the queue limit needs, and when the window closes |
| [report-encoding](report-encoding.md) | Storing a report in fewer bytes |
| [sync-latency](sync-latency.md) | What a journal sync waits for: sparse space, CPUs and the disk's interrupt |
| [io-scheduler](io-scheduler.md) | One paced scheduler for all bulk I/O |
| [archive-ownership](archive-ownership.md) | Who may write to an archive |
| [compact-journal](compact-journal.md) | Packing orders for the wire and the file, and the limits that counted bytes |
| [order-attributes](order-attributes.md) | Accounts, tags and short sales as a payload after the unchanged blocks, and what they cost |
| [disk-writes](disk-writes.md) | Bytes written per message, and preallocated against sparse segments |
| [segment-compression](segment-compression.md) | Compressing, recycling, repairing and archiving segments |
| [data-identity](data-identity.md) | Telling whose data a disk holds, guarding truncation, migrating data that has no identity, and the files' layouts |
| [histories](histories.md) | Naming each cold election, so that a restore is found by comparison and repeats no ID |
| [day-rollover](day-rollover.md) | Opening a day with two replicas, moving yesterday aside safely, and correcting a date |
| [rebuild](rebuild.md) | Rebuilding a wiped replica at the peak rate |
| [day-length](day-length.md) | Restarts, recoveries and exports that took time per message of the day |
| [partition-recovery](partition-recovery.md) | Resuming a partition that has lost saved entries without reusing numbers |
| [backup-and-standby](backup-and-standby.md) | One follower for backups and a second site, the consistent cut, promotion and its time, the site token, and the cost to the surge |
| [promotion](promotion.md) | Proving that a switch is lossless, and ordering its fence with other changes |
| [lost-days](lost-days.md) | New numbers for the days that only a lost site knows |
| [full-copies](full-copies.md) | Why a replica is ready only as a full copy |

## Market data

| Entry | Subject |
|---|---|
| [publisher-follows-the-journal](publisher-follows-the-journal.md) | Why a publisher runs its own matcher, and its checkpoints |
| [conflation-and-credits](conflation-and-credits.md) | Keeping a slow reader within a second of the true book |
| [feed-latency](feed-latency.md) | Feed staleness, and the subscribers that one relay carries |
| [feed-isolation](feed-isolation.md) | Quotas, bounded work and bounded memory on the market data ports |
| [itch-day](itch-day.md) | ITCH's system events, states and times, and their upgrade |
| [itch-over-moldudp64](itch-over-moldudp64.md) | The full-depth feed as datagrams from relays, and its request server |
| [feed-freshness](feed-freshness.md) | The age of a book on its reader's clock, and moves away from a lagging relay |
| [feed-failover](feed-failover.md) | Failover within a second, and the congestion collapse that it first caused |
| [fan-out-at-full-size](fan-out-at-full-size.md) | Where a book's time goes through three tiers, and the pauses that made its tail |
| [feed-margin](feed-margin.md) | Shorter books, and the work that a fault adds to a busy relay |
| [feed-catch-up](feed-catch-up.md) | One rule for leaving a lagging upstream, and ending the pacing after a slow period |
| [catch-up-limits](catch-up-limits.md) | Which exceptions to the one-second catch-up have no fix |
| [feed-datagrams](feed-datagrams.md) | Conflated books over UDP, their repair after a loss, and the capacity of an edge relay |

## Operations

| Entry | Subject |
|---|---|
| [operator-commands](operator-commands.md) | The admin channel, the distribution of configuration, and the trade export |
| [order-inquiry](order-inquiry.md) | `orders`, `find-order` and its index of order IDs, and what they take on a large day |
| [reference-data](reference-data.md) | Splits, renames, delistings and removed members, and keeping files and matchers in agreement |
| [maintenance](maintenance.md) | Handover, drain, restart and replaced machines |
| [monitoring-and-console](monitoring-and-console.md) | Metrics and the console at no cost to the event loops |
| [order-latency-metric](order-latency-metric.md) | Timing every request at the gateway, and how close that is to what members see |
| [cluster-events](cluster-events.md) | Where the day's events are kept, and how alerts know of a dead group |
| [local-clusters](local-clusters.md) | Starting, supervising and breaking a cluster on one machine |
| [new-user-check](new-user-check.md) | What went wrong when the manual was followed from a fresh clone |

## Verification and measurements

| Entry | Subject |
|---|---|
| [simulator](simulator.md) | The deterministic simulator, the bugs that it found, and planted bugs |
| [history-checker](history-checker.md) | Recording histories and comparing them with journals by digest |
| [history-size](history-size.md) | Halving the histories that share the surge's disk |
| [check-at-full-size](check-at-full-size.md) | Checking the books of 250,000 subscribers, and a faster replay |
| [load-generator](load-generator.md) | Open-loop load, its cost per message, and replaying Nasdaq's orders |
| [promise-check](promise-check.md) | Checks of the guarantees with independent clients |
| [known-failure-scenarios](known-failure-scenarios.md) | Faults that similar systems have had, and the test for each |
| [check-reviews](check-reviews.md) | Whether changed tests and checks stayed as strict |
| Suspicions about [sites](leads-disaster.md), [storage](leads-storage.md), [members](leads-members.md), [FIX](leads-fix.md) and [feeds](leads-feeds.md) | Which were refuted, and by what |
| [fault-campaign](fault-campaign.md) | Many seeds and random faults on many machines |
| [separate-machines](separate-machines.md) | Silent machines and power loss |
| [large-clusters](large-clusters.md) | What broke with many partitions, gateways and relay tiers |
| [small-machines](small-machines.md) | The flush policy, the window, moves and datagram feeds on 4-core virtual machines |
| [full-scale](full-scale.md) | The rate decision with 250,000 subscribers, and where its time goes |
| [benchmark-runs](benchmark-runs.md) | Every run on the benchmark machine, the bad ones included |
| [benchmark-audit](benchmark-audit.md) | What had made the surge easier than it was, and what was reverted |
| [release-figures](release-figures.md) | Every run behind the figures of release 0.4.0 on 32 cores |
| [module-layout](module-layout.md) | Grouping the modules and packages, and keeping the test tools off the nodes |
| [ci](ci.md) | The duration of CI, and its failures by chance |

# How real exchanges partition and replicate

The problem: choose a partitioning and replication scheme before writing code. The material was a survey of venue
specifications, circulars and incident reports that was prepared for this project. The facts below come from that survey; the
primary documents were not reopened.

## Partitioning

| Venue | Scheme | What wex took |
|---|---|---|
| Cboe | About 31 matching units by alphabetical range. Moving a symbol needs two days' notice | A fixed map for the day. Not the alphabet: load is too uneven, so ours is a table balanced by weight |
| CME, Cboe | Sequence numbers per session and matching unit | The same. No merged order has to survive a gateway, so gateways are stateless |
| LSE | A mass cancel is answered once per partition | The same |
| Eurex T7 | The gateway and the matcher of a partition share a process | Rejected: a member would need a connection per partition, and member sockets would use the matcher's core |

The survey found no venue that moves symbols during the day. A partition is sized to absorb a surprise hot symbol instead.

## Replication

The classic venues promise less than wex must. T7's acknowledgements are preliminary, and its standby drops non-persistent
orders. Cboe and NYSE cancel open orders when a matcher or site fails. Published failovers take 30 to 60 seconds. Coinbase runs
Raft through Aeron Cluster, which is the nearest relative: its default leader timeout is 10 seconds, and requests sent to a
dead leader are never answered.

Options considered:

1. **A primary and one backup**, the simplest way to have two copies. It needs an outside arbiter (Vertical Paxos), and it must
   stop trading while either machine is down, because one copy may never acknowledge.
2. **Aeron Cluster as a library.** It was measured at 22 cores for 1.5M/s and 0.7 s or more per failover. It also trusts its
   disk after a restart.
3. **Three replicas, any two of which save an entry, with recovery on every start.** Chosen. It needs no arbiter and masks one
   slow machine.

Kafka's history supplied three rules: truncate by epoch and never by commit position (KIP-101), repeat that comparison until
the journals agree (KIP-279), and distrust a replica that may have lost unsynced data (KIP-966).

## Retries and overload

Cboe and NYSE check a client order ID only against open orders, so the retry of a filled order trades again. Nasdaq's OUCH 5
requires increasing references and keeps one number per port, which is exact all day in constant memory. The matcher uses that, but answers
a duplicate rather than ignoring it.

Cboe and T7 both refuse new orders and keep taking cancels under overload, and Cboe bounds what is in flight between a handler
and a matcher. Our credit window is the same idea, sized in time rather than in messages.

# Keeping the day's events

The console derived its list of changes from the samples that it happened to see. A page that was opened after a failover dated it to now or
missed it, a woken primary's stale sample was logged as a takeover, and a restart looked like a crash. An event needs a witness at the time.

## Who records

The code that causes an event records it: the election, the drain, the stop. So the cause is known and not inferred. Operators' commands come from
the replicated audit trail with their entries' timestamps. Every replica records them, again after each restart, and the command ID removes the copies.

| Where events are kept | Verdict |
|---|---|
| In a partition's journal | Not built. It cannot record the loss of that partition, and gateways and relays would need a path into it |
| Only on the node itself | Not built. A dead node's events are the ones that an operator wants, and nobody records its death |
| On every console server | Not built: a million connections in a cluster of 1,000 nodes |
| On each node's two neighbors | Not built. It scales best, but gives replicas and gateways reconnection work exactly when a peer is down |
| On the node, and on three publishers or relays that follow all nodes | Chosen. Each node has three more idle connections, with a heartbeat a second |

Events form a set, so collectors also read each other, and one that restarts fills its gap from the others. Several collectors witness one
failure at slightly different times. The failure's ID is derived from the node's previous event, so they all record the same one.
A collector records only a failure that it has witnessed, because it does not know the time of any other.

These streams are limited in number, and a hundred idle clients could take them all, which showed a healthy node as down. They now need a token
that is derived from the day's cluster secret. That also keeps a node of yesterday from mixing its events into today's.

## Alerts

A dead node's series disappear, so rules of the form "a partition's replicas, unless one is a primary" went quiet in a total outage.

| What says that a group should exist | Verdict |
|---|---|
| `last_over_time(...[1h])` | The released rule for FIX shards. It fired for an hour after a shard was removed, and stops after an hour of outage |
| Labels on the discovered targets | Not built. Prometheus keeps a dead discovery node's last list, and static configurations have no such labels |
| `wex_configured_nodes` from every node but relays | Chosen. It is current while any of them runs, and `absent()` covers the rest |

# Network cuts between gateways and replicas

With only the link from one gateway to the primary cut, a cancel was never answered. With the primary cut from all gateways, there was no failover, and cancel on disconnect
fired for connected sessions. A paused partition, on the other hand, made every gateway disconnect all its members.

## Reaching the primary

| Option | Why not |
|---|---|
| Ask the members to move | A plain TCP member may know one gateway, and a login takes longer than a detour |
| Forward inputs in the replica protocol | Presence, time, credit and reports would each need a second path |
| Keep a detour open through each backup | Three times the connections and probes, for a rare fault |
| **A replica connects to the target on request, and passes frames unchanged** | Chosen |

To the primary, a detour is one more connection with the same link ID, and its sequence numbers already make a resend safe. A second hop needs no code, which covers a gateway that
reaches only a backup that is itself cut from the primary. The price is the setup: about 30 ms to notice, and then five round trips.

Messages of an abandoned route can arrive late, so each `OpenLink` has a number, and only the highest route's word on connected logins counts.

On a real cluster with a proxy that dropped one gateway's link to the primary, four cancels took 54 to 74 ms. With both gateways cut, the handover came after 0.39 s.

## Handing over

A primary hands over when more gateways come through one backup than directly. Each handover raises the number of direct gateways, so it cannot oscillate. One cut gateway of two stays on its detour.

## Asking members to move

A gateway cannot tell a paused partition from its own isolation, so it asks other gateways. The first rule for silence was to move whenever no replica responded. It was wrong twice:

- With the other gateway dead and one partition paused, it disconnected members who could still trade. A refused connection now counts as an answer.
- The simulator left a gateway with one responsive replica that was cut from the other two. Only a responsive primary counts now.

A later seed had two isolated gateways that confirmed each other, so a reply also says what the gateway has heard from others. If both are cut from the only working gateway too,
they keep their members: that looks exactly like two dead machines, where moving would only disturb trading in other partitions.

## The cases

A gateway without a responsive primary asks all other gateways. The first row that applies decides:

| Who responds | Conclusion |
|---|---|
| A gateway that reaches the partition, or knows of one that does | Cut off. A member that returns may stay for 1.5 s |
| Every gateway | The partition is down, and nobody is disconnected |
| Another partition's primary, which hears from none of the silent gateways; those refuse connections, or were silent before the outage | Presumably down. Nobody is disconnected |
| Such a primary, and a replica of this partition | Presumably down. A member is disconnected if it has a request waiting for the partition |
| Anything less | Presumably cut off. Every member is disconnected |

In the last three cases, a client that forwards `GatewayQuery` stays logged in. For another client that returns, the stay doubles each time, up to 24 s, if any primary responds.

# What the bug fixes cost

## Speed

`benchmarks/surge 1500000 20` alternated fbfc45e and b9b4c34 three times on one 32-core virtual machine. The figures are those of host E in
[the manual](../docs/performance.md). No cost shows: b9b4c34 had fewer busy replies in each pair of runs. The cause of that difference was not
investigated. All six runs checked clean.

That surge has no FIX load. Not measured are the extra journal entries of FIX drop copies, the merging of a drop copy's streams, and the longer
first start after the upgrade.

## Availability

| Given up | For |
|---|---|
| A replica does not start while its archive is not mounted | Bugs 50 and 116 |
| A gateway keeps its members in a split that looks like a failure, where fbfc45e moved them | Bug 69; see bug 3 |
| Cancel on disconnect waits 250 ms to 3 s after a failover | Bug 75 |
| A restarted publisher has no books until a replica serves | Bug 119 |
| One node's unusable certificate blocks `next-day` | Bug 222 |
| A killed `restart` or `drain` delays the next by up to 15 s | Bug 237 |
| A recovery's proposal voids about the last 10 ms of saved entries | Bug 45; see bug 256 |

[Each bug's entry](bugs/README.md) has its smaller costs.

# What the bug fixes cost

## Speed

`benchmarks/surge 1500000 20` alternated fbfc45e with each later commit three times, on a new 32-core virtual machine for each pair. A cell lists
its runs in order. The p99 is infinite if over 1% of the requests were busy.

| Commit | p99, ms | Busy, % | Longest gap, ms | CPU time withheld, s |
|---|---|---|---|---|
| fbfc45e | infinite | 1.30, 1.96, 1.28 | | 31, 15, 4 |
| b9b4c34 | 10.4, 6.9, 10.4 | 0.48, 0.13, 0.30 | | 19, 4, 14 |
| fbfc45e | infinite, infinite, 9.3 | 57, 5.44, 0.14 | 121, 33, 21 | 402, 45, 10 |
| 1d0b409 | infinite, infinite, 11.8 | 33, 3.70, 0.65 | 234, 243, 222 | 155, 42, 13 |
| fbfc45e | infinite, 5.8, 9.4 | 5.17, 0.01, 0.07 | 74, 11, 22 | 78, 2, 7 |
| 1391a32 | infinite, 7.2, 7.7 | 4.98, 0.15, 0.22 | 121, 163, 92 | 50, 4, 3 |
| fbfc45e | infinite, infinite, 7.8 | 3.62, 6.36, 0.15 | 24, 15, 70 | 43, 42, 5 |
| b2cd0c4 | 7.8, infinite, not recorded | 0.21, 1.93, 0.38 | 35, 124, 25 | 2, 33, 3 |
| fbfc45e, 12 s | infinite, 7.5, 7.8 | 1.92, 0.06, 0.09 | 108, 24, 23 | 47, 4, 8 |
| 6915104, 12 s | infinite, 7.0, not recorded | 1.67, 0.47, 0.77 | 55, 63, 64 | 12, 3, 4 |
| fbfc45e | infinite, 14.5, 6.9 | 2.77, 0.67, 0.01 | 18, 26, 7 | 37, 28, 1 |
| c9130e4 | 7.9, 8.1, infinite | 0.44, 0.67, 5.83 | 80, 142, 113 | 16, 4, 36 |
| fbfc45e | infinite, 10.2, infinite | 4.71, 0.13, 1.63 | 31, 30, 65 | 32, 11, 44 |
| 9b45613 | 14.1, infinite, 12.7 | 0.79, 27, 0.78 | 94, 119, 97 | 14, 106, 12 |

The p99 varies more with the host than with the commit; in the last pair, at a similar withheld time, it was 2 to 4 ms higher. On a quiet host, the commits from 1d0b409 on have more busy replies, mostly in the first three seconds. The cause is
not diagnosed. These are known:

- In runs of 12 s, c5a466a had gaps over 100 ms only together with a pause of the generator, and also with the generator of fbfc45e. That release has such gaps too, less often.
- The gateways and replicas of c5a466a discard no more compiled code during the load than those of fbfc45e.
- Bug 336, which caused needless busy replies, is fixed from b2cd0c4 on.

The first run of 1d0b409 had late books, and the second of b2cd0c4 eight old books without a stale mark. The third of b2cd0c4 and two of 6915104 were
inconclusive for that promise, which fbfc45e does not check (all bug 124). So were all six of c9130e4 and 9b45613, and the second of c9130e4 also had 15 late orders (bug 359).
The others checked clean.

That surge has no FIX load. Not measured are the extra journal entries of FIX drop copies, the merging of a drop copy's streams, and the longer
first start after the upgrade.

## Availability

| Given up | For |
|---|---|
| A replica does not start while its archive is not mounted | Bugs 50 and 116 |
| In a split that looks like a failure, a released library moves only once a request waits | Bug 69; see bug 3 |
| Cancel on disconnect waits 250 ms to 3 s after a failover | Bug 75 |
| A restarted publisher has no books until a replica serves | Bug 119 |
| One node's unusable certificate blocks `next-day` | Bug 222 |
| A killed `restart` or `drain` delays the next by up to 15 s | Bug 237 |
| A recovery's proposal voids about the last 10 ms of saved entries | Bug 45; see bug 256 |
| Uneven syncs make more FIX orders busy | Bug 8 |
| After a FIX shard loses its journals, one partition that is down stops its orders in all | Bug 13 |
| Books are marked stale while a save takes over about 450 ms | Bug 266 |
| A stalled reader delays `next-day` by up to twice 300 s | Bugs 290 and 295 |
| `replace` waits for a peer that is down | Bug 293 |
| After two lost disks, a set waits for the operator | Bug 318 |
| After a FIX shard loses its journals, cancels wait for the replay of their partition | Bug 13 |
| A login during an outage waits up to 500 ms for its gateway's disk | Bug 122 |
| A backlog of cancels takes about three times as long, in simulation | Bug 21 |
| After two data directories are restored from a backup, a set waits for the operator | Bug 344 |
| A node's pause of a second or more lasts up to 0.5 s longer | Bugs 367 and 375 |
| Feed links with a round trip above about 0.5 s do not carry current books steadily | Bugs 372 and 378 |
| Orders that directly follow a large burst count as part of it, so a saturated gateway accepts fewer | Bug 370 |
| A set that is moved without `D/started` waits for the operator | Bug 384 |
| Cancel on disconnect waits until a gateway reaches a new primary | Bug 122 |

[Each bug's entry](bugs/README.md) has its smaller costs.

# Order inquiries

The problem: an operator could not list open orders or answer "what happened to order 123?". The targets are 3 s for
`find-order` on a day of 100 million messages and for `orders` with 2 million open, at no cost to the order path.

| Question | Options | Choice |
|---|---|---|
| Finding an order | Scan the partition's journal. Index every order ID, which costs the order path. Or use the session's own chain of report blocks | The chain. Times and new order IDs ascend, so a binary search finds the first event |
| The end of that search | Always read the rest of the session's day. Or stop once the events explain the order's present state | Stop after half a million reports if they do, and warn that later refusals and breaks need `--to` |
| A gateway's refusals | Journal them, which adds load in an overload. Write a file. Or keep a ring per session in memory | The ring, so that a flooding session evicts only its own. A restart loses it, and the answer says so |
| Open orders | Replay a snapshot in the command. Or read the primary's order table in pages | Pages of 4,096 slots, so the list is not of one instant |

## Measurements

`benchmarks/order-inquiry`, on 16 shared CPUs at a load average of 40 to 110, where `wex admin status` takes 1.3 to 1.8 s.
The day ended at 15 GB with 93 million messages, in two partitions. The cluster was idle. `member-1` sent 12% of them.

| `find-order`, in seconds | `member-1` | `member-10` |
|---|---|---|
| Oldest open order, first version | 12.9-13.5 | 2.5 |
| The same, reading 6 KiB of a block first | 9.1-9.3 | 2.1-2.3 |
| The same, stopping once the order is explained | 1.6-1.8 | 1.8-2.6 |
| An order closed at midday | 4.7-5.3 | |
| An order open all day, then canceled | 8.2-9.1 | |

A range of 100 ms takes 0.9 to 2.2 s, and any search for the median member 0.8 to 1.9 s. `export-trades` takes 4.6 to 5.0 s.

| `orders --json` | Orders | Seconds |
|---|---|---|
| Through the admin channel | 2.0 million | 7.2-11.0 |
| Binary pages through the link port | 4.2 million | 6.4-9.3 |
| Also formatted in parallel, compiled by C1 only | 4.2 million | 4.3-5.7 |
| The same | 2.0 million | 2.97-3.01 |

**The effect on a surge is not established.** One run each of `benchmarks/surge-inquiry 750000 15` on 16 CPUs of a contended host had
6% busy replies without a command, 17% with `orders` repeated (and a stall of the generator for 1 s), and 12% with a whole-day
`find-order` repeated. None had a finite p99.

**Wrong guess.** Parallel formatting alone gained nothing: under tiered compilation it took 35 CPU seconds.

**What failed.** The first FIX search took breaks from the partition, which has no record of a void fill, so it showed such a fill as valid.
It now reads the session's stored trade cancels and News messages.

## The index of order IDs

A long-lived order of the largest member needed that session's whole day: 51,000 linked blocks, each a paced and dependent disk read.

| Option | Judgment |
|---|---|
| The lowest order ID of each group of blocks | Costs the order path, and cancels of old orders are in every group |
| Search on all three replicas | A third of the time, which still grows with the day |
| A filter beside each compressed segment | It would need an identity, repairs, archiving and a format version |
| Filters in memory | 2.4 GB for a replica's full day |
| **A Bloom filter for each 16 MiB of output log, in a temporary file** | Chosen. A process trusts only what it has written, and a line with a wrong checksum counts as a hit. It takes 3% of the log's size |

Each replica builds it on its own thread, without allocation, and not in a surge. Acceptances are left out, since the binary search finds them. A start builds it again, and earlier days have none.

`benchmarks/order-inquiry 100 1200000` on 32 AMD EPYC cores, of which the hypervisor withheld 2.2 on average. The day had 109 million messages, all in surges, so the index began only at its end. Three runs each, in seconds:

| `find-order` | `member-1`, in the first 45 s | `member-1`, after about 70 s | `member-300` |
|---|---|---|---|
| Oldest open order | 3.3, 3.8, 5.8 | 1.0 | 1.3-1.4 |
| An order of midday | 4.2, 3.4, 3.4 | 1.1 | 1.2-1.3 |
| Its first order, with `--to` the end of the day | 2.8, 1.4, 1.3 | 1.0-1.1 | 1.1 |

`wex admin status` took 1.2 to 1.8 s, and the fastest command 1.0.

## Beside the surge

`benchmarks/surge-inquiry 1500000` for 16 to 18 s with 2 million resting orders, on the same 32 cores as the cluster, with the command repeated throughout. One unchecked run each:

| Command | Its seconds | p50, ms | p99, ms | Busy | Steal, CPU seconds |
|---|---|---|---|---|---|
| None | | 3.9 | 10.8 | 0.22% | 28 |
| `find-order` of `member-1`'s whole day | 1.7, rising to 4.2 | 3.4 | 8.2 | 0.01% | 7 |
| `orders --json` on 31 threads | 4.0-8.1 | 12 | infinite | 13% | 109 |
| `orders --json` on 4 threads, on another host | 4.5-7.0 | 5.8 | 25 | 0.37% | 31 |

The search's thread had [shared the primary's pinned CPU](backup-and-standby.md#the-cost-to-the-surge) until just before these runs.

`orders` now formats into reused byte buffers, with a serial collector, and reads pages of 2,048. That took its CPU time from 8.8 to 5.3 s on a crowded machine, of which 1.8 are the start of any command. It takes 2.5, 3.0 and 2.8 s on the idle cluster.
Dropping the boxed cells but keeping `StringBuilder` gained a tenth, and caches of formatted prices and symbols nothing.

**What stands in the way.** In a surge, the start of a command alone takes 1.7 s, and `orders` shares about seven free cores with the journal writers. A class data archive, or an operator's own host, was not measured.
A search of a surge's reports, which have no index yet, reads about half a million a second.

# Order inquiries without a new index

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
`find-order` repeated. None had a finite p99. Repeat it on a quiet machine.

**Wrong guess.** Parallel formatting alone gained nothing: under tiered compilation it took 35 CPU seconds.

**What stands in the way.** A long-lived order of the largest member still needs that session's whole day, at 1.2 million
reports a second. Only an index of order IDs avoids that. It could be built from sealed segments, off the order path.

**What failed.** The first FIX search took breaks from the partition, which has no record of a void fill, so it showed such a fill as valid.
It now reads the session's stored trade cancels and News messages.

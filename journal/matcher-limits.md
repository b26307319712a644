# Bounding the matcher's work and memory

## Problem

One member could stop a partition. Against a million one-share levels, 2,000 fill-or-kill market orders took 25 s, and as long again at each replay.
Sweeps of 100,000 orders caused elections. Four sessions with 3.9 million orders each exhausted 2 GiB on all three replicas together.

## Work

A limit per order is not enough: 2,000 orders at the limit arrive in one write, and fit into a few entries.

| Option | Outcome |
|---|---|
| Report each input's work to the gateways, which count it in admission | The first plan. Rejected by calculation: a window holds thousands of inputs, all journaled before the first is matched |
| Continue a sweep in later inputs | Rejected: other orders and the feeds would see a crossed book in between |
| A leaky bucket per session in the matcher, on the entries' timestamps | Chosen. It is exact, replays identically, and a refusal costs as much as any other report |
| One more bucket for the partition | Added, because each session could still start two full sweeps at once. It refuses only orders deeper than 25, found by a pass of that length |

The first simulator run found a session that got `BUSY` for good. The journal then kept its timestamps from decreasing, so after a clock had jumped
ahead they stood still, and no debt drained. Timestamps now follow a large step back, and the bucket uses the absolute elapsed time.

A cluster of one partition on a shared 32-core machine at a load average of 35, with synced journals and a million one-share levels. Another
member sent 1,000 orders a second. One run; without an attack its slowest answer took 7 ms. No run had an election.

| Attack | Executed | Other member's `BUSY` | Its slowest answer |
|---|---|---|---|
| 2,000 fill-or-kill orders at once | 2 | 17 of 2,000 | 16 ms |
| 20,000 of them a second, for 3 s | 31 | 5 of 3,200 | 10 ms |
| 200 market orders for the whole book at once | 2, with 50,000 fills | 54 of 2,000 | 53 ms |
| 20 such orders from each of eight sessions | 2, with 50,000 fills | 60 of 2,000 | 46 ms |

So a sweep at the limit still delays its partition by about 25 ms there, reports included. That is the cost of allowing 25,000 orders.

## Cost for ordinary orders

The first version tested the debt, the mass cancels and the notional limit for every order, and cost about 5 ns more than the version before it. Only
an order that crosses the book needs those tests, and that branch was being taken anyway.

Separate JMH processes varied by more than the effect. These are the batches of `benchmarks/matcher` with 32 inputs an entry, the versions alternating on
one thread in their own class loaders: ns per command, tenth percentile, the mean of four processes at a load average of 55.

| Books | d91f78b | With 13 more bytes in each input | And the new rules |
|---|---|---|---|
| One, with 1,000 orders | 77 | 81 | 82 |
| 2,000, with 2 million orders | 200 | 201 | 203 |

## Memory

A fixed share per session would be 8,000 orders with 600 sessions, far too few for a market maker. The limit is instead eight times the free capacity,
like a dynamic threshold in a switch's shared buffer. It needs no ranking of the sessions, and leaves room for every newcomer.

An order takes 76 to 123 bytes in the benchmarks' books. The first estimate of the worst case, 140, was wrong: prices whose ticks differ in one bit of each
hexadecimal digit give each order its own trie node, for 172. A snapshot needs a second matcher, so the sizing uses 344.

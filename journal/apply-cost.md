# The cost of applying an order

**Problem.** In a surge, applying took over half of a primary's loop, and most busy replies came from [waits behind it](primary-backlog.md). The goal was half the CPU time per order, with the same reports and stored bytes.

**Result.** A replica needs about a fifth less, and a publisher's matcher 15% less. **The goal is missed.**

## Method

`benchmarks/replay` applies a recorded surge journal through the real state machine. Separate processes vary by 20%, so variants were compared in one process, each in its own class loader, alternating every MiB of journal.
Identical builds then differ by 1 to 6%. Each had to give the same state hash and output log. The journal had 4.2 million orders in entries of 46 on average, 115,000 resting orders, and 1.1 reports per order.
The machine was an overloaded Xeon guest, without performance counters, so timer samples were mapped to the disassembly.

## Each change

| Change | Own gain | Outcome |
|---|---|---|
| Log a batch of reports in one loop, without a flyweight or an enumeration; unroll `DeltaCodec` for a report's 13 words | 12 to 17% in six runs | Kept |
| Store a report's four enumerations as one integer, into an array that is known not to be null | 0, 3, 3% | Kept |
| Unpack into the request, not into a frame that is then decoded | 1, 0, 3% | Kept |
| `dontinline` boundaries (`lib/compiler-commands`) | 7, 3, 4, 0%, with both processes on one CPU | Kept |
| Publishers encode no reports | 8, 12, 9% of the matcher | Kept |
| Copy a batch into the live cache at once, and adjacent reports into a connection | Not in the replay, and not timed alone | Kept |
| Look up a symbol in a dense array, and prefetch its book afterwards | -2 to 2% | The miss only moves |
| Batches of 32 requests instead of 64 | -4 to -8% | |
| `-XX:-OmitStackTraceInFastThrow`, to turn checks into traps; `-XX:-UseCompressedOops` | -6%; -1%, within the noise | |

Removing a part altogether bounds what a redesign of it could gain, as a share of the bare matcher: the sessions' order lists 2 to 6%, and the index of latest IDs 1 to 5%. Without prefetching it is 41 to 48% slower.

**The compiler treated a replica worse than the replay.** JDK 17 inlines any call that has run 100 times, until a method has used 8,000 bytes of bytecode. `ReportWriter.startReport` had absorbed the whole listener, and one-line
methods such as `putLong` had samples of their own. With the boundaries, a live profile has the replay's shape. A test keeps the file's method names valid.

## On 32 quiet cores

An AMD EPYC guest. The replay had two journals of a full surge; d7052dd got the same orders with the inputs of version 4 removed, and made as many reports.

| ns per order | d7052dd | Before | After |
|---|---|---|---|
| State machine | 355, 372 | 385, 385 | 309, 316 |
| A publisher's matcher | 257, 257 | 253, 257 | 215, 217 |

So auctions, attributes and the trade log had added 3 to 8%, and this release is now 13 to 15% below d7052dd.

One unchecked surge of 15 s ran an old and a new backup in each partition, which apply the same entries at the same time:

| | Before | After |
|---|---|---|
| Applying an entry, p50, µs | 46, 45 | 39, 35 |
| p99 | 406, 412 | 338, 330 |
| The loop of a serving publisher, and of a standby, in ns per message of the cluster; each beside one of the other partition | 417, 296 | 384, 265 |

Whole clusters, one unchecked run each, refused 1.2% before and 0.47% after, with a p50 of 4.7 and 3.4 ms. The hypervisor withheld 0.6 and 0.3 cores, so this pair alone proves little.

## What stands in the way

The profile is flat. Shares of the replay, after the changes:

| Part | % |
|---|---|
| Matching and encoding reports | 29 |
| The report log: delta encoding 11, its cache misses 6, its loop 5, CRC and copies 3 | 25 |
| Prefetching: the loads 12, computing their addresses 11 | 23 |
| Unpacking | 9 |
| Finding the symbol and the bucket | 7 |

The wrong guess was that cache misses dominate. Samples on loads that miss are about a quarter; the rest are spread evenly over straight code. Unpacking alone takes about 350 instructions, and delta encoding about 300 per report.
With the [trap limits](cpu-plan.md#jvm-options) at 0, every null check is an explicit branch, which costs 6 to 12%. Half would need the same rules in half the instructions, and no part offers that.

A live replica takes about twice the replay's time per order, if its p99 entries were full. Its profile has the same shares, so busy sibling threads are the likely cause; that was not tested.

**Not tried.**

- The report log on another thread. It would take a quarter off the loop and add to the total. Replays and snapshots would have to drain it first.
- A cheaper or shorter report encoding. The output log is 43 bytes per order, and the largest write. Replicas repair each other's copies, so released days would still need the present one.
- Snapshots. Their replay is the same code and gains as much, but still doubles a replica's applying in a long peak. Deferring it would make a restart replay the whole peak.

## The opening

`benchmarks/opening` fills 2 million orders in 4,000 symbols. It took 1,190 ms on the 32 cores, and 1,240 on 16 crowded CPUs. An auction met each order's cache lines one at a time, so it now prefetches both sides like a sweep.
That alone took a replay of its steps from 429, 462 and 472 ms to 384, 432 and 340 on the Xeon. With all changes the opening takes **751 ms**, in one run that checked clean. Its 125 entries each still wait for a replication round trip.

## Against d7052dd's matcher

`benchmarks/matcher`'s JMH benchmark on the 32 cores, with three seeds, all contenders at the same time on their own CPUs. In ns per command:

| Books | d7052dd | Now | exchange-core |
|---|---|---|---|
| 1, with 1,000 orders | 131, 154, 128 | 114, 122, 117 | 111, 102, 99 |
| 1, with 2 million | 378, 331, 339 | 375, 379, 337 | 688, 576, 534 |
| 2,000, with 2 million | 320, 282, 287 | 269, 249, 270 | 863, 818, 863 |

On this processor exchange-core is faster in the small book. The one slower run was repeated on the Xeon with eight new seeds, longer and with the CPUs swapped: 388 to 427 ns now, against 423 to 449, and faster on every seed.
On the EPYC the difference was real, and [windows that grow](order-book.md#windows-that-grow) removed it.

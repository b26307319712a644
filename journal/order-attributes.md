# Attributes of orders and reports

The problem: a short sale lost its mark, and a fill had no account and no contra member. Four formats had no room for them. Replicas hash and store
a report's 104 bytes, so a longer block would make a replay of an old journal diverge from a snapshot. The packed order's header had no free bit.
`Order` fills a cache line. A stored FIX message fills its slot, and 128 slots nearly fill a log record. An order without attributes had to pay nothing.

## The wire

| Option | Why not |
|---|---|
| Optional SBE fields at the end of the blocks | 70 bytes more on every order that has any later field, and on every report. Not built |
| A report layout for each rules version | Every reader of the output log, links and histories would need the version of each report. Not built |
| `Side` values for short sales | A released drop copy would read them as an unknown side, and the books index by side |
| The contra member in a fill's unused `previousOrderId` | Free, but members' names have any length, and that field is documented as 0 |
| **A payload of type, length and value after the unchanged blocks** | Chosen. Old clients skip it. No input of an old journal has a payload or a `MemberNameInput`, so its reports are the same bytes without a version check |

The price is that reports no longer have one length: a batch is walked by its frame headers, and each fill is longer by the member's name and two bytes.

## Where they are stored

| Store | How |
|---|---|
| Journal | Action 0 was never valid, so it marks an extended order with a presence mask. A second frame type would have restarted the differences at each change between the forms |
| Output log | 13 words leave four bits of `DeltaCodec`'s prefix unused. One says that attributes follow. A block of 128 bounds them at 143 bytes |
| Matcher | A 128-byte record. `Order` has no room for a handle, so the record's address replaces the latest order ID, which moves into it. The memory plan assumes that every order has one |
| Gateway queues, client library | A second queue or a map, so that the slots keep their length |
| FIX message store | A second record per block for the bytes beyond the slots. Longer slots would not fit a record, and a second slot would take a MsgSeqNum |

An account's index counts within one frame, because [each frame decodes by itself](compact-journal.md). Packed bytes per enter, with a capacity and
a ten-character account, four accounts per session, in 2,000 generated frames:

| Sessions in a frame's link | Orders per frame | No attributes | With indexes | If no account repeats |
|---|---|---|---|---|
| 1 | 100 | 15.2 | 20.6 | 30.2 |
| 10 | 100 | 19.1 | 27.8 | 34.1 |
| 150 | 100 | 20.0 | 34.2 | 35.0 |
| 150 | 10 | 20.7 | 35.7 | 35.7 |

So the index helps a few busy sessions, and hardly a surge of many. A replicated table per session would save about ten bytes there. It needs a limit, a refusal, and the state
of unapplied entries in a new primary, and was not built.

## FIX

QuickFIX/J rejects a message with a tag that its dictionary lacks. ContraBroker in every fill would thus have lost all fills of members with the previous
dictionary, so a Logon asks for it. Account, OrderCapacity and SecondaryClOrdID are always repeated; that affects only the members who send them.
A replace with another SecondaryClOrdID is accepted, and its order keeps the first: the field was ignored before, so programs may vary it.

## The cost to plain orders

The host was contended, and separate JMH runs of one version ranged from 160 to 440 ns. So both versions ran in one JVM, in alternate batches of
`benchmarks/matcher`'s `ONE_BOOK_1K` with 32 inputs per entry. A figure is the median ratio of thread CPU time over 80 pairs, against the commit before attributes, at about 200 ns per command.

| Version | Ratio in each JVM |
|---|---|
| The earlier commit against itself | 0.97, 1.01 |
| The first version | 1.02, 1.04, 1.04, 1.05, 1.06, 1.06 |
| Frame headers read without bounds checks, and the unpacker's written only after an extended order | 1.00, 1.01, 1.03, 1.03, 1.07, 1.08 |
| The same without contra members | 1.00, 1.02, 1.04, 1.06 |

The contra member was the first suspect, and is not the cost. About 3% remains, at the limit of this method. The likely causes are the decoder that is wrapped for each report
and the tests of the extension flag; neither was measured alone. The third row also read the header in `Request.decode` unchecked, which the code does not. The larger books gave no usable figure.

Half the surge gave no figure either: the hypervisor withheld 40 to 50% of the CPUs, and both versions refused three quarters of even 100,000 messages/s. Instead, the gateway tests' simulated
cluster ran in the same paired way: two clients, the gateways and six replicas on one thread, without system calls, with 6% of the messages causing a trade. Its ratios were 1.01, 1.01, 1.02, 1.04, 1.05 and 1.06 at about 3.2 µs
per message, and 1.00, 1.01 and 1.02 for the earlier commit against itself. The surge's CPU time per message still has to be measured on a quiet host.

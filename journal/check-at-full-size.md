# Checking a day with 250,000 subscribers

**Problem.** On a 4-core host, the [digest of one journal](full-scale.md) of 100 s took 100 to 130 s with three of the 72 subscriber processes, and was unfinished after 240 s with all. The aim is a day of 170 s, for all of them, in about five minutes.

The test data is one of that day's four partitions: 49 million requests in 1,000 symbols, and one process's share of subscriptions. That digest, copied for 72 processes and padded with three other partitions' symbols, has 989 million books of this partition in 1.7 GB.
The copies have the same books, so real subscribers have more distinct ones to hash. The machine's load average was 80 to 120 on 32 cores, so only large differences count.

## Feeds

Each history's group of books was a cursor in its symbol's priority queue. The replay's one thread so took a step of a queue for every book of every history, hundreds of millions in all.

| Option | Verdict |
|---|---|
| **Record the true digest at each sequence that anyone received, and add up the groups afterwards** | Chosen. The replay's work no longer depends on the number of histories. Finding those sequences, and the sums, are one task per symbol |
| Bit masks of sequences | Not built: a recovery makes sequences jump, and a symbol's hash table already fits a core's cache |
| Merging the books of several processes | Not built: it needs each book's digest instead of a group's sum, nine times the bytes |
| A third of the symbols for each replica | Not built: each would still replay everything, and a lost replica would leave books unchecked |

A history's books of one symbol are now variable-length numbers under zstd, in memory too, and only the replayed partition's are unpacked. All 72 digests take 1.6 GB of heap.
zlib's Huffman coding came first, and its decompression was 16% of the whole digest's samples. A history's own books are kept in sorted arrays instead of hash tables, which took a digest of 870 subscribers from 18 s of CPU time to 11.

The same books are compared. Only the counts differ: a book from the middle of an input, or past the last event, is one violation for each sequence, and no longer for each history's group.

## The replay

87% of it was the reference book, mostly in `TreeMap`: one for each session in each book, and one of price levels. Open orders are now in one hash map per book, which gets a sorted index at its first mass cancel, and levels are in sorted arrays.
Inserting a level moves those with better prices, so a side with hundreds of thousands of levels is slower than it was. The two changes were not measured apart.

| Tried without a clear gain | Result |
|---|---|
| No bounds checks of buffers | 1.33 µs per input instead of 1.39, for the reference book alone |
| A young generation of 100 MB, to keep orders close together | The same 1.4 µs, and 0.9 µs of collections instead of 0.4 |
| `HashMap` for a history's pending requests, whose IDs are consecutive | 18 s instead of 20, within the noise |

## Result

| | Before | After |
|---|---|---|
| The journal's digest with one process, CPU s | 237 | |
| The same with 72 processes, CPU s | not run | 194, with three quarters of the samples in the replay's thread; at most 4.8 GB of heap |
| The verdict from all digests, CPU s | not run | 40, on all cores |
| `wex check` of a surge of 30 s on 32 quiet cores, one run each, s | 85 | 47 |

A history of orders takes about 2.4 µs per request on one thread, as before: 60 to 75 s for a member's host. By extrapolation, the three stages of the day take four to five minutes on 4-core hosts, besides copying.

**What stands in the way** is the replay's one thread, whose profile is now flat apart from cache misses on orders and levels. Hashing the reports on a second thread would save an eighth. Sessions' limits and the ID counters span symbols, so the books cannot be divided among threads.

# Bug 11: A FIX mass cancel with a Side is refused

Status: fixed.

**Found by.** A review of the documented limits against the requirements.

**Symptom.** The request got ReasonCode 106, although cancels are never refused. After the first fix, its orders could trade until their own cancels were sequenced, about 1,000 per round trip.

**Cause.** Partitions had no mass cancel of one side.

**Fix.** At first the shard canceled each covered order (see bug 282). It now forwards one native mass cancel with a side mask, which takes effect when it is sequenced, like any other.
A step must not visit the orders that it leaves, so the matcher keeps a FIX session's orders in one list per symbol and side. These designs were compared by reading, and only the last was built:

| Design | Drawback |
|---|---|
| Skip the other sides in the session's list | Each request reads all of the session's orders, and the queue of unfinished ones loses its bound |
| The matcher only keeps covered orders from trading, and the shard still cancels them | They stay in the book for as long as the shard is down |
| Lists by side for all sessions | Four times the headers on the native order path |
| A second set of lists for FIX sessions | Up to 112 more bytes per order in the memory plan |
| **Lists by side instead of one, for FIX sessions** | They are sparse, so each lookup reads a trie |

A journal that an earlier release began keeps the first fix for that day. Before 0.4.0, a short sale reached its partition without its mark.

**Test.** `SideMassCancelTest.shouldKeepEveryCoveredOrderFromTradingOnceTheFirstIsCanceled` and `SideMaskMassCancelTest`. `ReferenceEquivalenceTest` draws side masks too. `UpgradedDaySideMassCancelTest` covers the first fix.

**Cost.** The matcher reads a trie for each FIX order that rests or closes, and the shard saves a table lookup. On crowded CPUs, 20 million messages of `benchmarks/matcher-day` took 38, 40 and 43 s of CPU time
with side lists in all sessions, against 25, 29 and 28 s without: 0.7 µs more for each. Native sessions keep their dense lists. The old code took 24, 28 and 25 s in turn with those runs,
but 25.2, 25.8, 24.5 and 24.5 s against 25.0, 25.8, 25.1 and 25.3 when both shared one CPU.
Two mass cancels with a Side are answered in order only within a partition, as those without.

# Bug 13: A FIX reset discards answers, and a halted shard forgets ClOrdIDs

Status: open.

**Found by.** A review of the documented limits against the brief.

**Symptom.** Acknowledgements and cancel reports that were in flight at a reset never arrived. After the restart of a halted shard, an
earlier ClOrdID took effect again.

**Cause.** Only fills were listed as unconfirmed. ClOrdIDs were stored only in the shard's three journals, which the restart discards.

**Fix.** Format 4 lists every report. It also sends a 63-bit digest of each ClOrdID as the native `requestId`, which the partitions already
journal and echo, so no native message or file changes. A restarted shard replays the day's reports, and takes each digest as a used
ClOrdID and as a name of its order. A collision can refuse a new ClOrdID, but never admits a repeat.

An order is not forwarded before that replay. A restarted shard looks like a new day until a partition answers, so an order for a partition
that the session has never reached gets busy, or ReasonCode 107 with PossResend (bug 303). Once the loss is known, every order gets 107 until all partitions are replayed.

A recovery from a surviving journal was not built: that journal can lack the newest ClOrdIDs, and there may be none.

**Test.** `SequenceResetTest`, `RestartedShardTest` and `ForgottenOrderTest`. A released case of `FailoverTest` asserted that the earlier
ClOrdID is unknown, and now finds the order by it. `wex check` judged the order of FIX requests by their native request IDs; it now uses the
member's own, as `FixPromisesTest` shows.

**Cost.** A reset repeats more reports, and any unconfirmed report causes a TestRequest in each heartbeat interval. A digest takes up to 8
bytes in a partition's journal and in its stored answer. After a loss of the journals, a partition that is down stops the session's orders
in all partitions.

It stays open for these cases after such a loss; `RestartedShardTest.shouldNotRepeatAMassCancelThatPrecedesTheReplay` is an expected
failure. Before a partition has revealed the loss, a repeat without PossResend gets busy although its first copy took effect.
A cancel is never refused, so one that is repeated before the replay ends runs again. A ClOrdID that
no partition has seen, such as one that the shard answered with busy, can take effect for the first time, unless it is an order with PossResend. And the
requests from before a mid-day upgrade have no digest.

# Bug 13: A FIX reset discards answers, and a halted shard forgets ClOrdIDs

Status: fixed, with the limits below.

**Found by.** A review of the documented limits against the requirements.

**Symptom.** Acknowledgements and cancel reports that were in flight at a reset never arrived. After the restart of a halted shard, an
earlier ClOrdID took effect again.

**Cause.** Only fills were listed as unconfirmed. ClOrdIDs were stored only in the shard's three journals, which the restart discards.

**Fix.** Format 4 lists every report. It also sends a 63-bit digest of each ClOrdID as the native `requestId`, which the partitions already
journal and echo, so no native message or file changes. A restarted shard replays the day's reports, and takes each digest as a used
ClOrdID and as a name of its order. A collision can refuse a new ClOrdID, but never admits a repeat.

An order is not forwarded before that replay. A restarted shard looks like a new day until a partition answers, so an order for a partition
that the session has never reached gets ReasonCode 107 (bugs 303 and 417). Once the loss is known, every order gets 107 until all partitions are replayed.

Cancels are held instead. A cancel waits for the replay of its order's partition, a mass cancel with a Side covers a partition's orders at the end
of its replay, and any other mass cancel is sent to each partition after its replay (`FixPartitionMassCancel`). One whose digest a replay has shown gets
ReasonCode 101. The digest can be in any partition, so the replays count together, without those that are down or have stalled for 1 to 2 s (`FixReplayedInput`). This also
ended two faults of the first fix: a cancel right behind the Logon got "unknown order", and one that was held waited for all partitions.

A mass cancel with a Side is no native request, so it also sends its partitions a *digest marker*: a mass cancel of the order IDs below 1, which cancels nothing. It precedes
the session's later orders there, and is resent until it is answered. The member's report does not wait for it.

`wex admin recover-fix-shard` writes the new journal's first entry, which states the loss, under a new recovery number as for a partition. So no step can be omitted, the start records stay, and a node with the old journal cannot
win an election. It replaced renaming directories, deleting those records and creating a marker file by hand. Every session then starts with lost history, so even one that had not logged on gets 107 for a new order with PossResend on that day.
A session whose replay has an order without a digest, from before an upgrade on that day, can only cancel.

A session over its memory share keeps the ClOrdIDs of requests that precede their order's replay like those of bug 86: the newest in memory, and the others in the
output log, with the digest of the OrigClOrdID in place of the order. A held cancel stores that target, because its OrigClOrdID can leave memory while it waits.

A recovery from a surviving journal was not built: that journal can lack the newest ClOrdIDs, and there may be none.

**Test.** `SequenceResetTest`, `RestartedShardTest`, `FixIT.shouldServeNobodyAfterTheLossOfAShardsDisksUntilEachRecovery`, `HeldCancelTest`, `RestrictedSessionReplayTest` and `ForgottenOrderTest`. A released case of `FailoverTest` asserted that the earlier
ClOrdID is unknown, and now finds the order by it. `wex check` judged the order of FIX requests by their native request IDs; it now uses the
member's own, as `FixPromisesTest` shows.

**Cost.** A reset repeats more reports, and any unconfirmed report causes a TestRequest in each heartbeat interval. A digest takes up to 8
bytes in a partition's journal and in its stored answer. After a loss of the journals, a partition that is down stops the session's orders
in all partitions, and a member's cancels wait for the replay of its day. Cancel on disconnect and the kill switch do not wait. A digest marker is one more input in each
partition, and counts as an unanswered request while one is down.

**The limits.** After such a loss, a ClOrdID is treated as new if no partition that is up has its digest. Each case has two histories that leave
the same data on all nodes that are up, but need different answers.

| The first copy | Why no shard can answer both histories correctly |
|---|---|
| Reached only a partition that is now down, and the ClOrdID returns in a cancel for another (`shouldRunACancelWhoseClOrdIdOnlyAnUnavailablePartitionKnowsAndKeepThatOrder`) | If the ClOrdID is new, the cancel must run without waiting for that partition. Copying each ClOrdID to all partitions first would make every order depend on all of them |
| Was answered by the shard alone, as with busy | Only the lost journals had it. A reply that waited for a partition could not be sent when that is down or overloaded, which is what busy reports. The repeat is the first effect |

A shard that has lost its start records too looks new, and starts without the command. [Bug 417](417-fix-busy-after-lost-start-records.md) covers its answers until a partition reveals the loss.

The lost data is also why later reports of an earlier order have its native order ID as ClOrdID, as fbfc45e documented, until a replace names it: a digest cannot be inverted.

# Bug 420: after a restore of copied files, FIX gets no notice of void fills, and ExecIDs repeat

Status: fixed.

**Symptom.** `data/` and `started/` were restored from a plain `tar`, as in [bug 393](393-restore-reuses-a-match-id.md). A FIX member whose fill of 30 was lost logged on with ResetSeqNumFlag, and got neither
a News nor ExecType H. Its next fill, of 44, had the ExecID of a lost report, so an order management system keeps the void fill and discards the real one as a duplicate.

**Cause.** The shard is restored with its partition, so it has no position beyond the fork, and a FIX Logon carries no history. An ExecID ended with the report sequence,
which only an operator's recovery moves to a new range. The ExecIDs of rejects repeated too.

**Fix.** After its partition's first restart, an event's ExecID ends with the event's time. A shard's restart moves the rejects' counter to the time.
When both have restarted, a News names the last report before the partition's restart. An engine that has read lost messages disconnects until the Logon reply's number has passed
theirs, and would skip that News, so each Logon repeats it until it is confirmed.

| Suffix | Result |
|---|---|
| The history's ID or ID range | A stored message has no room for it, and a member's `StreamHistory` names only the newest 64 segments |
| None, and a new range of report sequences | Every native client would need a notice at each restart |
| **The event's timestamp** | It is stored already, and is the same in every shard and replay. It costs one flag |

An upgraded journal's streams have one more segment, because its first history is a restart and a new day's is not.

A member's `StreamHistory` has only the newest 64 segments, so a gateway names an older first restart in a `FixFirstRestart`. Without that, a shard that first read a stream later omitted the suffix.
A new field in `StreamSegments` was tried first, but the released library took it for a part of the payload.

**Limit.** The void fills get no ExecType H. They are on no disk, and a Logon names none of them, so nothing could fill in its fields.

**Test.** The last five tests of `PartitionRollbackTest`.

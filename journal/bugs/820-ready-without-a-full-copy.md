# Bug 820: emptying ready replicas in turn loses the day

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** One replica's archive volume failed, and it stayed ready. The other two were emptied one after the other, each while all three were ready. No copy of the day's old segments remained.

**Cause.** An emptied replica was ready as soon as both peers announced the history. That announcement meant only that no repair had succeeded lately: a failed listing of the archive was retried without any effect,
and so was damage that no peer could repair. Damage that nobody has read cannot be announced at all.

**Fix.** A replica is ready only with a history of its own, so an emptied one has read every record from its peers before the next disk may go. It loses that history when a reader or a peer's request meets damage, until the log is verified again.
`SegmentMonitor` lists the segments and reads one archived index every 5 s, on a thread of its own. An error, or a check that blocks until the next, also counts. See [the options](../full-copies.md).

**Test.** `FullCopyTest`, and `EarlyReadinessTest.shouldServeButNotBeReadyWithoutTheHistory`.

**Cost.** An emptied replica votes and serves as early as before, but is ready only after it has fetched the day. A replica is also not ready while it verifies a log after a repair.

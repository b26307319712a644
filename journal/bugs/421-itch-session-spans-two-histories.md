# Bug 421: after a restore of copied files, one ITCH session spans two histories

Status: fixed.

**Symptom.** After the restore of [bug 420](420-restore-reuses-an-exec-id.md), a reader that had message 21 logged in with sequence 22, which the new history had passed, and was accepted.
It kept 3 void executions and 6 void orders, and missed 9 real orders. Its bid was 891 shares instead of 951.

**Cause.** `PublisherNode` named the session after the recovery number, which a cold election does not change. The publishers are restored too, so no checkpoint is beyond the fork,
and a SoupBinTCP login carries only the session's name and a sequence number.

**Fix.** `SessionNames` takes the name from the random ID of the newest [history](../histories.md). Six base-36 digits repeat once in 2 billion histories.
A date's first history keeps `YYMMDDPnnn`, which readers may have configured. So a restore to before the day's first entry, which begins that date again unnoticed, repeats that name.
No fix exists for copied files: the disks equal those of a date that has not begun, whose name readers compute. Accepting that name only from sequence 1 would refuse every such reader that reconnects. `wex cluster restore` [renumbers such a date](../lost-days.md).

A plain restart of all replicas starts a history too. So that readers need not start again then, the earlier name stays valid up to the new history's first message, and Login Accepted returns the new one.
That requires every earlier message to be from an entry that was known as saved: a restored journal can end with entries that a failover had replaced. After a power loss under load, it usually is not.

A login now waits for a current publisher before its name is judged, because only the end of the journal tells the name.

**Test.** `RestoredPartitionTest.shouldRejectAnItchLoginThatResumesALostHistory`, and `ItchSessionNameTest`.

# Bug 421: after a restore of copied files, one ITCH session spans two histories

Status: open.

**Symptom.** After the restore of [bug 420](420-restore-reuses-an-exec-id.md), a reader that had message 21 logged in with sequence 22, which the new history had passed, and was accepted.
It kept 3 void executions and 6 void orders, and missed 9 real orders. Its bid was 891 shares instead of 951.

**Cause.** `PublisherNode` names the session after the recovery number, which a cold election does not change. The publishers are restored too, so no checkpoint is beyond the fork,
and a SoupBinTCP login carries only the session's name and a sequence number.

**Direction.** A new session name for each history, so that a login with the old name is rejected. A restore also resets any counter in the journal, so the name must come from the history's ID or time.
Every cold start would then make readers start again from sequence 1.

**Test.** `RestoredPartitionTest.shouldRejectAnItchLoginThatResumesALostHistory` is an expected failure.

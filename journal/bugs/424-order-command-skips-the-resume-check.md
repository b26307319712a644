# Bug 424: after a restore of copied files, `wex order` disables the check of a member's resume position

Status: open.

**Symptom.** A client of version 3, which resumes with only a report number, had read reports 3 to 5 when the restore of [bug 420](420-restore-reuses-an-exec-id.md) lost them. An operator ran `wex order cancel` for its session, and
two of its orders then filled, as reports 4 and 5. The member resumed from 5 and was accepted: it kept a void fill, and never got the two real ones. Without that command, it is rejected with reason 4.

**Cause.** `StreamHistories.recordLogin` counts every login as one that has read the current history, and `ResumePoint.resolveNumber` checks only histories that started after it.
A client that sends `StreamSegments` does not use that check.

**Direction.** Count only a login that names a resume position in the stream, or replays the day. That of `wex order` does neither.

**Test.** `ResumeAfterRestoreTest.shouldRejectAReusedNumberAfterALoginThatNamedNoPosition` is an expected failure.

# Bug 424: after a restore of copied files, `wex order` disables the check of a member's resume position

Status: fixed.

**Symptom.** A client of version 3, which resumes with only a report number, had read reports 3 to 5 when the restore of [bug 420](420-restore-reuses-an-exec-id.md) lost them. An operator ran `wex order cancel` for its session, and
two of its orders then filled, as reports 4 and 5. The member resumed from 5 and was accepted: it kept a void fill, and never got the two real ones. Without that command, it is rejected with reason 4.

**Cause.** `StreamHistories.recordLogin` counted every login as one that has read the current history, and `ResumePoint.resolveNumber` checks only histories that started after it.
A client that sends `StreamSegments` does not use that check.

**Fix.** A partition keeps the epoch of the last login that resumed or replayed the stream apart from that of the last login. The latter applies only to the client that made it,
as `openingLoginNumber` shows. A gateway marks a login without a position as `SKIP_REPORTS`, and `wex order` sets that flag itself, because it names a position when it reconnects.

**Sibling.** A login that was accepted during an outage counted before its position had been checked, so a rejected client was accepted at its second attempt. It now counts from its renewal, which follows the check.

**Cost.** A program that starts with `ReplayStart.LOGIN` after a cold start, and stores only numbers, is rejected at its next start. It cannot be told from one that holds a lost report.

**Test.** The three `shouldRejectAReusedNumber` tests of `ResumeAfterRestoreTest`.

# Bug 323: a date that begins again loses an audit trail, and lists idle sessions as undelivered

Status: fixed.

**Found by.** A review of `next-day`, and a trial on real processes.

**Symptom.** When the date ended for the second time, its first `audit.txt` was overwritten. `undelivered.txt` named every trading session
that had not logged in, although it had sent no order.

**Cause.** Both days share `D/days/DAY`. Every stream of the second starts with the `NOTICE` of [bug 41](041-date-begins-twice.md), which counted as a report.

**Fix.** `next-day` keeps the earlier file as `audit.txt.N`, and does not wait for a stream that has only that notice.

**Test.** `PastDayIT.shouldKeepBothAuditTrailsOfARepeatedDateAndNameOnlySessionsWithReports`.

**Cost.** None.

# Bug 283: `wex order reports --follow` goes silent after `next-day`

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** None of 20 fills was printed, and the command kept running.

**Cause.** The command retried with the secret of its first day, and ignored failures once its replay had ended.

**Fix.** It exits with 1 when two replicas of a partition refuse the secret, or when it has had no primary for `--timeout`.

**Test.** `OrderIT.shouldStopFollowingReportsAtTheNextDayAndInALastingOutage`.

**Cost.** None.

# Bug 104: open connections lower the limit at each `next-day`

Status: fixed.

**Found by.** An independent tester of resource limits.

**Symptom.** After some days, ready nodes refused clients.

**Cause.** Closing a network closed its channels without releasing their share of the process's descriptor budget.

**Fix.** It releases the share.

**Test.** `ThirtyDaysIT`.

**Cost.** None.

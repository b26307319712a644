# Bug 74: Cancel on disconnect fires despite a login in time

Status: fixed.

**Found by.** An independent tester of the promises.

**Symptom.** During a slow sync, the orders of a member that had logged in again were canceled.

**Cause.** The gateway held the login for credit, and the primary did not know of it.

**Fix.** Logins need no credit. Gateways also name the session and number of each login at once, and the primary delays a due cancel while a
later login is present.

**Test.** `GracePeriodTest.shouldKeepTheOrdersOfALoginThatWaitsForASlowSync`.

**Cost.** None.

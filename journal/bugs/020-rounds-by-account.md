# Bug 20: one account with many intervals delays a relay's other subscribers

Status: fixed.

**Found by.** A review of the relay's scheduler. An independent tester measured 0.59 s with 14,579 connections.

**Symptom.** A subscriber's round waited for one pass over all subscriptions of another account.

**Cause.** Groups of one interval and phase took turns, and one account can have thousands of them.

**Fix.** Accounts take turns, and each account's groups within its turn.

**Test.** `SubscriberSessionTest.shouldNotLetOneAccountsManyIntervalsDelayAnotherAccount`.

**Cost.** A map lookup per account and round. Its effect on a saturated relay was not measured.

# Bug 525: a promotion keeps FIX orders that their session calls closed

Status: fixed.

**Found by.** A comparison of `wex admin orders` with an OrderMassStatusRequest after `promote --old-site-is-fenced --keep-open-orders`: 200 open orders against 144.

**Symptom.** An order whose cancel was lost with the old site traded again, while its session did not list it and refused to cancel it. A lost replace left a wrong price and quantity.

**Cause.** A standby's FIX shard can be ahead of its partitions; a backup's cannot. The shard undoes void fills and acceptances, but relied on the recovery's cancels for everything else.

**Fix.** A trading session that has void reports of a partition which keeps its orders sends a mass cancel, as for cancel on disconnect, and its News says so. Other sessions keep their orders.
Restating each order instead would need the ClOrdIDs and terms before every void report. The cancel follows the shard's login, so `promote` succeeds only once each shard has read the notices and its cancels are answered.
Waiting in `resume --market` instead would have let a FIX shard that is down block every later resumption of that day.

**Test.** `VoidFillTest.shouldCancelTheKeptOrdersOnlyOfASessionWithVoidReports` and `shouldNotReportARecoveryAsFinishedBeforeTheKeptOrdersAreCanceled`.

# Bug 92: market fill-or-kill orders beyond a collar block everybody's sweeps

Status: fixed.

**Found by.** An independent tester of matching.

**Symptom.** Five seconds of such orders left a partition debt of 158 million. Every deep order got `BUSY` for five minutes, also after a
restart.

**Cause.** The debts were checked only for an order that crosses within its collar, but the fill-or-kill scan reads and charges the levels
beyond it. The partition's debt had no bound.

**Fix.** Under rules 3 both debts are checked before any fill-or-kill order that would read a level is accepted. Nothing adds to the
partition's debt while it is over its limit, so it is under it again within 100 ms.

**Test.** `FillOrKillDebtTest`: `shouldAnswerBusyToRepeatedMarketOrdersThatReadLevelsBeyondTheCollar` and
`shouldNotAddRefusedOrdersToThePartitionsDebt`. `FormatCompatibilityTest` shows that older journals replay as before.

The tester's own reference book differs by these fixes and others; see [its comparison](../independent-reference-book.md).

**Cost.** A new version of the rules. Several sessions that keep sweeping could still hold the partition near its limit, until [bug 1128](1128-sweeping-sessions-block-deep-orders.md).

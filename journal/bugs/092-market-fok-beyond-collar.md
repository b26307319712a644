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

The tester's own reference book agreed on 160,841 requests once it had these five changes of rules 3: the debts apply to a fill-or-kill order
beyond the collar; its scan is bounded while the partition is over its limit; that debt is not charged then; a replace is previewed with its open
quantity; and a session's mass cancels run in order and count an order for the oldest. The
changes are the fixes of bugs 92, 93, 92, 94, and 85 with 232. A second adaptation with the same five agreed on 439,510 requests, though no
debt caused a `BUSY` in them. Without the changes, two runs first differ at a replace that closes a post-only order, where that book expects the
rejection of bug 94.

**Cost.** A new version of the rules. Several sessions that keep sweeping can still hold the partition near its limit while they do so.

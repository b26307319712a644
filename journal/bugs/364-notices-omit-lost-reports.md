# Bug 364: a notice cannot name lost reports whose numbers a kept report has

Status: open.

**Found by.** A review of the fix of bug 352.

**Symptom.** A restored partition trades until a publisher halts it, and the operator keeps those entries instead of confirming the proposal. A session that had reports both before and after the restore gets a notice that names its lost reports as surviving.

**Cause.** A lost report and a kept one have the same number, and a notice has one last surviving number N.

**Attempts.** No N is right: below that number it voids a fill that stands, and from it on it confirms a lost one. Repeating the kept reports under new numbers after the notice would be, but a released client takes each for a new event in the new range,
and a matcher does not hold past reports; that was not built. Since the fix of [bug 344](344-backup-hides-two-lost-disks.md), a restored partition trades only if `D/started` was restored too. The command warns of this, and "Missing from" lists the lost positions.

**Test.** `RecoverPartitionIT.shouldNameALostReportWhoseNumberAKeptReportHasUsedAgain`, an expected failure.

**Cost.** None.

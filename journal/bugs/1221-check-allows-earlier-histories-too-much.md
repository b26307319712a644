# Bug 1221: `wex check` allows the orders of an earlier release 35 ms

Status: fixed.

**Found by.** A review of the fix of [bug 810](810-check-accuses-earlier-histories.md).

**Symptom.** A history that one of the first three releases had both recorded and served was clean with orders that took 10 to 35 ms.

**Cause.** Its format added the transit allowance, which those releases did not have.

**Fix.** Each journal entry has the version of the release that wrote it. An order gets the allowance only from the first entry of version 4 or later.

**Test.** `EarlierHistoryTest.shouldAddNoAllowanceBeforeTheUpgrade`.

**Cost.** Without journals, and past a history's first 100,000 orders over 10 ms, the allowance still applies.

# Bug 810: `wex check` accuses a right history of the third release

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A history that the third release's `wex load` records against a later cluster fails `DURABILITY` for every fill, and `DEADLINE` for orders that took 10 to 30 ms.

**Cause.** The journal's side of the comparison includes attributes that such a history cannot hold, and the history's recorded limit lacks the cluster's transit allowance.

**Fix.** A digest sums the reports' fixed fields and their attributes apart, and the attributes are compared only if both sides can hold them. So journals can still be digested without the histories. A history before format 5 gets the cluster's transit allowance.

**Test.** `EarlierHistoryTest`.

**Cost.** One that was recorded before the upgrade got the allowance too, until [bug 1221](1221-check-allows-earlier-histories-too-much.md).

# Bug 810: `wex check` accuses a right history of the third release

Status: open.

**Found by.** Independent model-run testing.

**Symptom.** A history that the third release's `wex load` records against a later cluster fails `DURABILITY` for every fill, and `DEADLINE` for orders that took 10 to 30 ms.

**Cause.** The journal's side of the comparison includes attributes that such a history cannot hold, and the history's recorded limit lacks the cluster's transit allowance.

**Fix.** None has been tried.

**Test.** None yet.

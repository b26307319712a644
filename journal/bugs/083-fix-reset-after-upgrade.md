# Bug 83: A reset after the upgrade from the first release loses fills

Status: fixed.

**Found by.** Two independent testers.

**Symptom.** A fill from while the session was logged off never arrived.

**Cause.** Format 2 listed no unconfirmed reports, and its snapshots have no list.

**Fix.** A node ignores snapshots of earlier formats and replays the day's journal, collecting what format 4 needs. That state affects no
message before the upgrade, so every node derives the same.

**Test.** `ReleasedFormatTest.shouldDeliverAFillFromBeforeTheUpgradeOnceAfterAReset`.

**Cost.** The first start after an upgrade replays the shard's whole day.

# Bug 1163: a tracker's reset drops `requestOpenOrders`

Status: fixed.

**Found by.** A review, confirmed in the simulator.

**Symptom.** A program asked for its open orders around a restore, and never got the callback.

**Cause.** `OrderTracker` replaces its session after void reports, and waited only for the answers to requests.

**Fix.** It also waits for the listing.

**Test.** `OrderTrackerTest.shouldUndoVoidReports`.

**Cost.** A reset waits until that listing has ended.

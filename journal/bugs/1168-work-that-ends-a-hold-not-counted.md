# Bug 1168: a long step at the end of a primary's hold is not counted

Status: fixed.

**Found by.** A review, confirmed in the simulator.

**Symptom.** An order was held for a late sync. The sync arrived, the primary worked for 6 ms, and then accepted the order. It should have got `BUSY`.

**Cause.** A hold does not count toward the queue limit, and it lasted until the primary next looked, after that iteration's matching.

**Fix.** A hold ends with the poll of the iteration that finds its cause gone.

**Test.** `DeadlineTest.shouldCountTheLongStepThatEndsAHold`.

**Cost.** Held orders are charged one more iteration.

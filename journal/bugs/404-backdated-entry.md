# Bug 404: An entry is backdated over a pause of the primary

Status: fixed.

**Symptom.** Orders that a paused primary had read, but not yet journaled, took effect late under an early timestamp, so no check could see them.

**Cause.** An order's age was judged when it was read, and its entry was dated to agree with that.

**Fix.** `InputBatch` holds the inputs until their entry is sealed. One reading of the clock then decides both limits and is the timestamp.

**Test.** `DeadlineTest.shouldNotBackdateAnOrderOverAPauseBetweenItsReadAndItsEntry`.

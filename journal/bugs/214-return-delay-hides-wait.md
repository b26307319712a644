# Bug 214: A slow return path hides an order's wait

Status: fixed.

**Found by.** An independent tester of the core.

**Symptom.** Orders that waited 36 to 38 ms in the primary's socket were accepted.

**Cause.** The expected arrival added the whole round trip to a clock offset that dated from before the way back became slow.

**Fix.** A second estimate, of the way out only, caps the path delay.

**Test.** `OrderAgeTest.shouldRefuseAnOrderThatWaitedForLessThanTheReturnPathTakes`.

**Cost.** None.

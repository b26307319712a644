# Bug 748: A login that is refused as in use ends the member's session

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** `wex order` failed as it should. The member's gateway was cut off from one partition, and after the cut the member was superseded.

**Cause.** The login went to all partitions at once, and the one that did not know of the member applied it.

**Fix.** A login with `REJECT_IF_IN_USE` first sends each partition a copy with number 0, which can be refused but has no effect. The login follows once all primaries have passed that.

**Test.** `SessionInUseTest.shouldApplyARejectedLoginInNoPartition`.

**Cost.** Such a login takes one more round trip and up to 10 ms, and one more input in each journal.

# Bug 526: find-order shows a FIX order's void fill as valid

Status: fixed.

**Found by.** A comparison of `wex admin find-order` with a FIX member's messages after a promotion.

**Symptom.** It listed the fill, but neither the ExecType H that voided it nor the News.

**Cause.** The search skipped the shard's stored trade cancels and took breaks from the partition, which never had a void fill.

**Fix.** It prints the News, and a `voided` row for each void fill.

**Test.** `VoidFillTest.shouldShowAnOperatorEachVoidFillAfterTheNews`.

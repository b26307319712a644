# Bug 34: gateways reject a symbol after concurrent listings

Status: fixed.

**Found by.** An independent tester of the operator's commands.

**Symptom.** The repeated `list-symbol` exited with 0, but orders went to another partition.

**Cause.** Gateways applied the losing change, and kept a symbol's first route.

**Fix.** No node applies a losing change (bug 24). A gateway also follows a symbol's latest listing, unless a journal has named its
partition.

**Test.** `WithdrawnListingTest`, and `ConfigDistributionTest.shouldRepeatAChangeThatAnotherHasOvertakenWithoutApplyingItsFirstDraft`.

**Cost.** None.

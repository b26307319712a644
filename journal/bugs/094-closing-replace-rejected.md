# Bug 94: a replace that closes a post-only order is rejected

Status: fixed.

**Found by.** An independent tester of matching.

**Symptom.** An order with 60 of 100 filled was replaced with a total of 50 at a crossing price. It got `POST_ONLY`, and its 40 open shares
filled.

**Cause.** A replace was checked against the book with its total quantity, or with one share if post-only.

**Fix.** Under rules 3 it is checked with the quantity that it leaves open, and not at all if that is 0. So it no longer gets `BUSY` for, or
removes, orders that it would not reach.

**Test.** `CrossingReplaceTest`.

**Cost.** A new version of the rules.

# Bug 302: An order whose BUSY was lost gets only DUPLICATE

Status: fixed.

**Found by.** An independent tester of the fixes.

**Symptom.** The connection failed before the member read a gateway's `BUSY`. The resent order got `DUPLICATE`, although no copy had taken
effect.

**Cause.** The first form of bug 14's `MarkInput` raised the session's mark.

**Fix.** The matcher keeps the highest refused ID beside the mark, and answers `BUSY` between the two. Cancels ignore that ID, so it no
longer has to wait for held ones.

**Test.** `GatewayRefusalTest.shouldNotAcceptACopyOfAnOrderWhoseBusyIsDelayed`. With a `MarkInput` that raises the mark, it gets `DUPLICATE` and fails.

**Cost.** 8 bytes per session in a snapshot.

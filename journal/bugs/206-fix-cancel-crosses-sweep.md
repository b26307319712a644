# Bug 206: A cancel that crosses a large sweep is told that its order was rejected

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** The OrderCancelReject of a filled order had OrdStatus 8.

**Cause.** The order left the last 4,096 closed ones while the cancel was pending.

**Fix.** A pending request has the key of its order's final state.

**Test.** `ForgottenOrderTest.shouldReportTheStateOfAnOrderWhoseCancelCrossesALargeSweep`.

**Cost.** 8 bytes for each order and pending request.

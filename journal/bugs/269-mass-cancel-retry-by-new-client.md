# Bug 269: A mass cancel that a restarted client retries cancels later orders

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** A client stored a mass cancel, entered an order, restarted and resent the mass cancel. It canceled that order.

**Cause.** Bug 56's fix raised every `firstLoginNumber` to the first login of the current `clientId`. A partition cannot tell a stale number
of that client from a valid one of its predecessor.

**Fix.** The client says which it is: it negates the number of its own login, and only such a one is raised. A further field would have
lengthened every request.

**Test.** `CancelRetryTest.shouldKeepLaterOrdersWhenAnotherClientRetriesAMassCancel`.

**Cost.** None.

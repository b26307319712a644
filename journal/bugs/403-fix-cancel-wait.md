# Bug 403: A FIX cancel reports the wait since its session's last order

Status: fixed.

**Symptom.** `QueuedMicros` was 65,534 for a round trip of 6 ms, and the gateway's latency metric was inflated.

**Cause.** A FIX gateway dated only batches of orders, and the order gateway applied the last date to every later request.

**Fix.** Each order carries its own deadline, and that link has no other time.

**Test.** `SyncedOverloadTest.shouldNotCountTheTimeSinceTheLastOrderAsTheWaitOfACancel`.

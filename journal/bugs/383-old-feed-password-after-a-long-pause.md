# Bug 383: after a long pause, a publisher or relay still accepts a revoked password

Status: fixed.

**Found by.** An independent tester of the fix of [bug 375](375-resumed-feed-node-has-old-passwords.md).

**Symptom.** In 5 of 74 pauses of 6 to 22 s, the old password logged in to ITCH or WebSocket, and the new one was refused.

**Cause.** That of [bug 382](382-resumed-node-retries-late.md).

**Fix.** The same.

**Test.** `ConfigPollerTest.shouldRetryAtOnceIfAPollFailsBecauseOfALongPause`.

**Cost.** As in bug 382.

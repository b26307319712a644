# Bug 100: over TLS, a WebSocket login is refused if a long subscription follows it

Status: fixed.

**Found by.** An independent tester of the feeds.

**Symptom.** `no login within the first 16384 bytes`, for a login and a subscription in one write.

**Cause.** The limit counted ciphertext before it was decoded, and a full TLS record is longer than the limit.

**Fix.** The limit is checked after the input has been handled, and leaves out a record that cannot be decrypted yet.

**Test.** `WebSocketFeedTest.shouldAcceptALoginThatALongSubscriptionFollowsInTheSameWrite`.

**Cost.** A connection can hold one more TLS record before its login.

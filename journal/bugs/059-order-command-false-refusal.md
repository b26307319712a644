# Bug 59: wex order reports a refusal of a request that took effect

Status: fixed.

**Found by.** An independent tester of the native protocol.

**Symptom.** `accepted`, then `duplicate` and exit status 1.

**Cause.** The answer to a resent copy counted as the request's outcome.

**Fix.** An effect overrides any refusal. After `UNAVAILABLE` for a resent copy, the command waits for the replay.

**Test.** `ConsoleSessionTest.shouldSucceedIfEitherCopyOfAResentRequestTookEffect`, `shouldNameTheRefusalOfTheFirstCopy`.

**Cost.** None.

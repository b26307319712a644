# Bug 924: a list delays the cancels of a throttled FIX session

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** A restricted session had grown by an eighth through fills. After a SecurityListRequest, its cancels waited behind the list.

**Cause.** The fix of [bug 724](724-one-session-exhausts-fix-state.md) charged each list step as 256 messages to the throttle that also pauses reading, and charged every cancel.

**Fix.** Lists have a throttle of their own. A cancel counts only if it is refused.

**Test.** `MemoryLimitTest.shouldNotDelayTheCancelsOfAThrottledSessionForItsLists`.

**Cost.** None.

# Bug 724: one session exhausts a FIX shard's state

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With a limit of 4 MiB, a restricted session sent 160,000 more orders and confirmed nothing, or a session sent 150 SecurityListRequests and disconnected. The state passed its limit, and another member with one order could only cancel.

**Cause.** The restriction stopped only orders. Each answer still took 8 bytes until it was confirmed, and lists were produced whether or not anybody read them.

**Fix.** A page of consecutive unconfirmed reports is stored as its first index. A list advances only while its member is logged on and reads, and its steps check the session's share. Whatever else grows, such as changes of the route, is bounded by `GrowthThrottle`: a session that has grown by an eighth since its restriction gets 100 messages per second, apart from cancels that succeed, and ten list steps. A Logout instead would have ended its cancels.

**Test.** `MemoryLimitTest.shouldAnswerManyOrdersOfARestrictedSessionThatConfirmsNothing` and `shouldSlowDownARestrictedSessionThatKeepsGrowingAndStillRunItsCancel`, `BulkWorkTest.shouldContinueAListOnlyWhileItsMemberIsLoggedOn`, and `PagedLongArrayTest`.

**Cost.** The cancels of a throttled session wait behind its other messages. Its growth is slowed, not stopped: by calculation at most 3 KB/s.

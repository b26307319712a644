# Bug 842: With many sessions and a short grace period, a gateway's failure deposes the primary

Status: fixed.

**Found by.** Independent model-run testing.

**Symptom.** With 10,000 sessions and 50 ms, the primary stalled and was replaced. The first cancel came after 3 s.

**Cause.** While the gateway could still return, each poll searched all logins for each due session.

**Fix.** Logins are indexed by session. A poll checks only the sessions with a new input or a changed login, and those whose period has ended.

**Test.** `ReplicaNodeTest.shouldCancelForManyDisconnectedSessionsWithoutASearchPerSession`.

**Cost.** The primary sets one bit for each input.

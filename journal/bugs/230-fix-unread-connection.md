# Bug 230: A FIX connection that is not read never times out

Status: fixed.

**Found by.** An independent tester of the clients.

**Symptom.** With 250,000 cancels waiting, a silent member's orders traded, and its standby was refused.

**Cause.** A paused connection counted as alive.

**Fix.** The heartbeat timeouts run on, and the pause ends in a Logout after 15 s, as at an order gateway.

**Test.** `UnreadConnectionTest`.

**Cost.** A live member in that state is logged out too.
